#!/usr/bin/env bash
# A `resolve --sql` key update that matches a row under its old and its new key does not leave two rows.
# CONTROL=1 updates only the old key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, balance INTEGER)" "INSERT INTO accounts VALUES (1, 'Al', 100)" a b
push_sql a "UPDATE accounts SET balance = 90"
commit_sql b "UPDATE accounts SET id = 2"
require_stop b "existence accounts 1"
try_command b resolve --sql "UPDATE accounts SET id = id + 100 WHERE name = 'Al' ${CONTROL:+AND id = 1}"
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT count(*), sum(balance) FROM accounts")" 1,90
