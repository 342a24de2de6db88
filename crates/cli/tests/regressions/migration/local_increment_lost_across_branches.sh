#!/usr/bin/env bash
# Two increments of a local table's cell at two schema versions both count, or the migration reports a conflict.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE LOCAL TABLE usage (id TEXT PRIMARY KEY, total INTEGER)" ""
run_command a sql "INSERT INTO usage VALUES ('1', 0)"
run_command a branch topic
apply_migration a "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"
run_command a sql "UPDATE usage SET total = total + 1"
run_command a switch topic
[ -z "${CONTROL:-}" ] || run_command a migrate --from a.migrations
run_command a sql "UPDATE usage SET total = total + 1"
assert_one_of "$(get_outcome a migrate --from a.migrations): $(query_rows a "SELECT total FROM usage")" "ok: 2" "conflict: 1"
