#!/usr/bin/env bash
# A clone that recovers main after a slightly older clone keeps every lost row that the remote still lacks, on main or on another local branch.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
start_serve a
write_commits 1 300 1 "INSERT INTO t VALUES ({index})"
run_command . clone "$cluster_url/a" older
write_commits 301 310 1 "INSERT INTO t VALUES ({index})"
run_command . clone "$cluster_url/a" newer
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

# Neither log reaches back to the backup. The older clone recovers first, as the manual prescribes. CONTROL=1 omits that.
[ -n "${CONTROL:-}" ] || run_command older push --recover
try_command newer push --recover
try_command newer sync
max_row_count=$(for branch in $("$binary" -C newer branch | tr -d '*'); do
  run_command newer switch "$branch"
  query_rows newer "SELECT count(*) FROM t"
done | compute_maximum)
assert_one_of "$max_row_count" 310
