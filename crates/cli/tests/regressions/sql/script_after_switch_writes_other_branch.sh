#!/usr/bin/env bash
# The statements after `anabranch_switch` in one script write to that branch, or the script fails, also if another process switches.
# Promise: sql.md, "those statements see the result"; command-line.md, `sql` runs a script as one transaction.
# Cause: Connection::run_call (client/src/sql/procedures.rs) releases the clone's lock, switches, and begins again on whichever branch
# is current by then. It does not compare that branch with its argument, so the script commits to another branch with status 0.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (branch TEXT, id INTEGER, PRIMARY KEY (branch, id))" ""
run_command a branch x
run_command a branch y

# write_rows BRANCH
write_rows() {
  local index
  for index in {1..300}; do
    "$binary" -C a sql "SELECT anabranch_switch('$1'); INSERT INTO t VALUES ('$1', $index)" --commit edit &>/dev/null
  done
}
write_rows x &
[ -z "${CONTROL:-}" ] || wait
write_rows y
wait
row_counts=()
for branch in x y; do
  run_command a switch $branch
  row_counts+=("$(query_rows a "SELECT count(*) FROM t WHERE branch <> '$branch'")")
done
assert_one_of "rows of the other branch: ${row_counts[*]}" "rows of the other branch: 0 0"
