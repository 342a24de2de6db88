#!/usr/bin/env bash
# A branch that follows main's type change is not refused for a row that it has merged from main.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT)" "INSERT INTO t VALUES (1, '1')" a agent
run_command agent switch --create task
commit_sql agent "INSERT INTO t VALUES (2, '2')"
run_command agent push
push_sql a "UPDATE t SET code = '01234' WHERE id = 1"
run_command agent fetch
[ -n "${CONTROL:-}" ] || { run_command agent merge origin/main; run_command agent push; }
push_sql a "UPDATE t SET code = '1234' WHERE id = 1"
publish_migration a "ALTER TABLE t ALTER code TYPE INTEGER"
run_command agent migrate --from-branch origin/main
assert_one_of "$(get_outcome agent push --upgrade)" ok
