#!/usr/bin/env bash
# A branch that follows main's type change is not refused for a row that it inherited, however many other rows it has edited.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT, note TEXT)" \
  "$(render_series 30000) INSERT INTO t SELECT i, iif(i = 1, '01234', i), '' FROM series" a agent
last_id=20000; [ -z "${CONTROL:-}" ] || last_id=20
run_command agent switch --create task
commit_sql agent "UPDATE t SET note = 'edited' WHERE id BETWEEN 2 AND $last_id"
run_command agent push
push_sql a "UPDATE t SET code = '1234' WHERE id = 1"
publish_migration a "ALTER TABLE t ALTER code TYPE INTEGER"
run_command agent migrate --from-branch origin/main
assert_one_of "$(get_outcome agent push --upgrade)" ok
