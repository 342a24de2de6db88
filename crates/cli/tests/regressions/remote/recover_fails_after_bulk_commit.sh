#!/usr/bin/env bash
# A clone that was made just after a bulk commit can sync again once an older clone has recovered the whole lost log.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE padding (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
start_serve a
write_commits 1 270 1 "INSERT INTO padding VALUES ({index})"
row_count=10500; [ -z "${CONTROL:-}" ] || row_count=100
push_sql a "$(render_series $row_count) INSERT INTO t SELECT i FROM series"
run_command . clone "$cluster_url/a" b
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
push_sql a "INSERT INTO t VALUES (0)"
assert_one_of "$(get_outcome b push --recover) $(get_outcome b sync) $(query_rows b "SELECT count(*) FROM t")" "ok ok $((row_count + 1))"
