#!/usr/bin/env bash
# After an unforced retirement, a local branch that merges another branch and then origin/main has main's acknowledged late commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'a')" a late worker
publish_migration a "UPDATE t SET v = upper(v)"
run_command a sync
run_command worker migrate
run_command worker sync
run_command worker switch -c task
commit_sql worker "INSERT INTO t VALUES (3, 'TASK')"
commit_sql late "INSERT INTO t VALUES (2, 'late')"
run_command late migrate
run_command late sync
run_command a sync
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
run_command a switch -c feature
commit_sql a "INSERT INTO t VALUES (4, 'FEATURE')"
run_command a push

# The error of the first merge says to repeat the command.
try_command worker merge origin/feature || try_command worker merge origin/feature
try_command worker merge origin/main
try_command worker merge origin/feature
assert_one_of "$(query_rows worker "SELECT id FROM t")" "1;2;3;4"
