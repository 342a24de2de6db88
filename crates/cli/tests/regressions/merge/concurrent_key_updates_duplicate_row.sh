#!/usr/bin/env bash
# Two clones that give one row different primary keys get a conflict, or end with one row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id TEXT PRIMARY KEY, balance INTEGER)" "INSERT INTO accounts VALUES ('old', 100)" a b
push_sql a "UPDATE accounts SET id = 'left'"
[ -z "${CONTROL:-}" ] || run_command b sync
commit_sql b "UPDATE accounts SET id = 'right'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*), sum(balance) FROM accounts")" "conflict: 1,100" "ok: 1,100"
