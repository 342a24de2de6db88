#!/usr/bin/env bash
# Promise (merging.md#resolving): with `--ours` our writes "replace only the opposing writes that the conflict names". The only conflict
# is a `cell` conflict of `balance`, but `ours` deletes the row with c's acknowledged note.
# Cause (inferred): the revert of a lost update now records a Retract, which conflicts with the Restore in c's resolution. `ours` then
# makes the row equal to b's, in which it is absent, instead of retracting only that update.
# CONTROL=1 leaves out the revert.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, note TEXT, balance INTEGER NOT NULL DEFAULT 0 ${RULE-MERGE SUM})" \
  "INSERT INTO accounts VALUES (1, 'old', 0)" a b c
commit_sql a "DELETE FROM accounts"
push_sql b "UPDATE accounts SET balance = balance + 5"
update_id=$(get_head_id b)
sync_clones c
run_command a sync --on-conflict ours
sync_clones b
[ -n "${CONTROL:-}" ] || run_command b revert "$update_id"
commit_sql c "UPDATE accounts SET note = 'keep'"
run_command c sync --on-conflict ours
try_command b sync || try_command b conflicts
run_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT note FROM accounts")" keep
