#!/usr/bin/env bash
# Two withdrawals that read the balance from anabranch_history do not count as one.
# CONTROL=1 reads it from the table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)" "INSERT INTO accounts VALUES (1, 100)" a b
query="SELECT after ->> 'balance' FROM anabranch_history('accounts', 1) LIMIT 1"
[ -z "${CONTROL:-}" ] || query="SELECT balance FROM accounts"
for clone in a b; do commit_sql $clone "UPDATE accounts SET balance = ($query) - 10"; done
sync_clones a
assert_one_of "$(get_outcome b sync)" conflict
