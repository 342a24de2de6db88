#!/usr/bin/env bash
# Promise (merging.md): "a revert can itself be reverted", and an update that lost to a delete returns with its row "if the winning side
# has it". After a revert and its revert, the debit of a transfer is in effect, but its credit never returns.
# Cause: remove_settled_writes omits the lost write from the second revert, so Choice::is_retracted_twice stays true for it.
# CONTROL=1 leaves out both reverts.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, note TEXT, balance INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO accounts VALUES (1, NULL, 0), (2, NULL, 10)" a b c
commit_sql a "DELETE FROM accounts WHERE id = 1"
push_sql b "UPDATE accounts SET balance = balance + 5 WHERE id = 1; UPDATE accounts SET balance = balance - 5 WHERE id = 2"
transfer_id=$(get_head_id b)
sync_clones c
run_command a sync --on-conflict ours
sync_clones b
[ -n "${CONTROL:-}" ] || { run_command b revert "$transfer_id"; run_command b revert HEAD; }
sync_clones b
commit_sql c "UPDATE accounts SET note = 'keep' WHERE id = 1"
run_command c sync --on-conflict ours
assert_one_of "$(query_remote "SELECT balance FROM accounts ORDER BY id")" "5;5"
