#!/usr/bin/env bash
# Promise (merging.md): when a resolution restores a row, "updates that were reverted ... stay retracted".
# Cause: the revert of an update that has lost to a delete succeeds without a commit, and
# list_defeated_updates later restores that update, although neither side has it.
# CONTROL=1 reverts before pulling the resolution.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, note TEXT, balance INTEGER NOT NULL DEFAULT 0 MERGE SUM)" \
  "INSERT INTO accounts VALUES (1, NULL, 10)" a b c
commit_sql a "DELETE FROM accounts"
push_sql b "UPDATE accounts SET balance = balance + 1000"
update_id=$(get_head_id b)
run_command a sync --on-conflict ours
[ -n "${CONTROL:-}" ] || run_command b sync
assert_one_of "$(get_outcome b revert "$update_id")" ok
run_command b sync
commit_sql c "UPDATE accounts SET note = 'keep'"
run_command c sync --on-conflict ours
assert_one_of "$(query_remote "SELECT note, balance FROM accounts")" "keep,10"
