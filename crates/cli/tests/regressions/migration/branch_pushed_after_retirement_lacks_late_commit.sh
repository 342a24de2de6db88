#!/usr/bin/env bash
# A branch that is first pushed after an unforced retirement gets main's acknowledged late commit with `merge origin/main`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT, n INTEGER MERGE SUM)" "INSERT INTO t VALUES (1, 'a', 0)" a late worker
publish_migration a "UPDATE t SET v = upper(v)"
run_command a sync
run_command worker migrate
run_command worker sync
run_command worker switch -c task
commit_sql worker "UPDATE t SET n = n + 10"

commit_sql late "UPDATE t SET n = n + 1; INSERT INTO t VALUES (2, 'b', 0)"
run_command late migrate
run_command late sync

# The control pushes the branch before the retirement. A refusal of the retirement is also correct.
[ -z "${CONTROL:-}" ] || run_command worker push
try_command a remote retire-version 1
try_command worker push

# The error of the first merge says to repeat the command.
try_command worker merge origin/main || try_command worker merge origin/main
try_command worker merge origin/main
assert_one_of "$(query_rows worker "SELECT id, n FROM t")" "1,11;2,0"
