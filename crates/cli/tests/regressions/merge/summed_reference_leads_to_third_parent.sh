#!/usr/bin/env bash
# Concurrent updates of a reference with `MERGE SUM` do not add up to a parent that neither author meant, or that column is refused.
# CONTROL=1 uses MERGE MAX.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE levels (id INTEGER PRIMARY KEY)" "INSERT INTO levels VALUES (1), (2), (3), (4)" a
[ -n "${CONTROL:-}" ] && rule=MAX || rule=SUM
[ "$(try_migration a "CREATE TABLE issues (id INTEGER PRIMARY KEY, level INTEGER NOT NULL MERGE $rule REFERENCES levels)")" != refused ] || exit 0
run_command a push --upgrade
push_sql a "INSERT INTO issues VALUES (7, 1)"
run_command . clone "$cluster_url/a" b
push_sql a "UPDATE issues SET level = 2"
commit_sql b "UPDATE issues SET level = 3"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT level FROM issues")" "conflict: 2" "ok: 3"
