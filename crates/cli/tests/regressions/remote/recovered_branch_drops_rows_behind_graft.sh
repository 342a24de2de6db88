#!/usr/bin/env bash
# `push --recover` of a lost branch keeps its inherited rows, is refused, or saves them on a local branch, also while main has only a graft for them.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
start_serve a
write_commits 1 300 1 "INSERT INTO t VALUES ({index})"
run_command . clone "$cluster_url/a" recent
run_command recent switch -c feature
push_sql recent "INSERT INTO t VALUES (0)"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

# The recent clone recovers main first, as the manual prescribes. With CONTROL=1 the older clone has done so before.
[ -z "${CONTROL:-}" ] || run_command a push --recover
run_command recent switch main
run_command recent push --recover
run_command recent switch feature
try_command recent push --recover
try_command recent sync
run_command a push --recover
try_command recent push --recover
try_command recent sync

# The row 0 exists only on the feature branch, and on any branch that saved its rows.
max_row_count=$(for branch in $("$binary" -C recent branch | tr -d '*'); do
  run_command recent switch "$branch"
  query_rows recent "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM t WHERE id = 0)"
done | compute_maximum)
assert_one_of "$max_row_count" 301
