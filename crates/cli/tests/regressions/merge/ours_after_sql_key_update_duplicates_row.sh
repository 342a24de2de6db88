#!/usr/bin/env bash
# If `resolve --sql` moves a row on from the key that their key change gave it, and that change then loses, one row remains.
# Cause: the statements count as our side (`Sides::find_side`, history/src/resolve/sides.rs), so `--ours` confirms their key change
# while it discards the one that they built on. No rule checks a key change against a discarded key write.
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
