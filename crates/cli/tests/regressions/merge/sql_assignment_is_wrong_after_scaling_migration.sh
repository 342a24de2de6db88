#!/usr/bin/env bash
# Promise (docs/merging.md): if `--sql` keeps a deleted row, the updates from before its delete apply only to the cells that it does not assign.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, balance INTEGER MERGE SUM)" "INSERT INTO accounts VALUES (1, 'old', 10)" a b
commit_sql b "UPDATE accounts SET balance = balance + 5"
publish_migration a "UPDATE accounts SET balance = balance $([ -n "${CONTROL:-}" ] && echo + || echo '*') 100"
run_command b migrate
commit_sql b "DELETE FROM accounts"
push_sql a "UPDATE accounts SET name = 'new'"
try_command b sync || try_command b resolve --sql "UPDATE accounts SET balance = 50"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT balance FROM accounts")" "ok: 50"
