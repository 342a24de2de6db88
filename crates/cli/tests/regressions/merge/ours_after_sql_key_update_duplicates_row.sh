#!/usr/bin/env bash
# If `resolve --sql` moves a row on from the key that their key change gave it, and that change then loses, one row remains.
# CONTROL=1 leaves out `resolve --sql`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, balance INTEGER)" "INSERT INTO accounts VALUES (1, 'Al', 100)" a b
push_sql a "UPDATE accounts SET id = 2"
commit_sql b "UPDATE accounts SET name = 'Alfred'"
require_stop b "existence accounts 1"
[ -n "${CONTROL:-}" ] || try_command b resolve --sql "UPDATE accounts SET id = 9 WHERE id = 2"
try_command b resolve --ours
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT count(*), sum(balance) FROM accounts")" 1,100
