#!/usr/bin/env bash
# An unforced retirement waits for a late commit that a branch other than the current one has synced to a second remote.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'a')" a b
commit_sql b "INSERT INTO t VALUES (2, 'b')"
publish_migration a "UPDATE t SET v = upper(v)"
run_command a sync
run_command a switch -c work
push_sql a "INSERT INTO t VALUES (3, 'C')"
run_command b migrate
run_command b remote add mirror "$cluster_url/mirror"
[ -n "${CONTROL:-}" ] || run_command b sync mirror
run_command b switch work
run_command b pull
try_command a remote retire-version 1
run_command b switch main
try_command b sync
assert_one_of "$(query_remote "SELECT * FROM t")" "1,A;2,B"
