#!/usr/bin/env bash
# A clone can recover its own commit after a pull that skipped more than 50,000 commits.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
push_sql a "INSERT INTO t VALUES (0)"
commit_count=6300; [ -z "${CONTROL:-}" ] || commit_count=1400
writer_process_ids=()
for writer in {1..8}; do
  run_command . clone "$cluster_url/a" writer$writer
  start_serve writer$writer
  write_commits $((writer * 10000 + 1)) $((writer * 10000 + commit_count)) 700 "INSERT INTO t VALUES ({index})" &
  writer_process_ids+=($!)
done
wait "${writer_process_ids[@]}"
run_command a sync
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
assert_one_of "$(query_remote "SELECT count(*) FROM t WHERE id = 0")" 1
