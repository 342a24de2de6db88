#!/usr/bin/env bash
# The credit of a transfer that has lost to a delete is listed as discarded. A revert of the transfer and its revert change only
# the debit, so a repeated credit counts once.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, note TEXT, balance INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO accounts VALUES (1, NULL, 0), (2, NULL, 10)" a b c
commit_sql a "DELETE FROM accounts WHERE id = 1"
push_sql b "UPDATE accounts SET balance = balance + 5 WHERE id = 1; UPDATE accounts SET balance = balance - 5 WHERE id = 2"
transfer_id=$(get_head_id b)
sync_clones c
require_discards a "accounts 1 balance" sync --on-conflict ours
sync_clones b
run_command b revert "$transfer_id"
run_command b revert HEAD
sync_clones b
commit_sql c "UPDATE accounts SET note = 'keep' WHERE id = 1"
require_discards c "accounts 1" sync --on-conflict ours
push_sql c "UPDATE accounts SET balance = balance + 5 WHERE id = 1"
assert_one_of "$(query_remote "SELECT balance FROM accounts ORDER BY id")" "5;5"
