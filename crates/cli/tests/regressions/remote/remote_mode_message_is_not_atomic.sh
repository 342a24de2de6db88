#!/usr/bin/env bash
# One Query message is one transaction. With commit_mode = remote, a message with two writes applies both, or fails without an effect.
# CONTROL=1 uses commit_mode = claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER CHECK (balance <= 100))" "INSERT INTO accounts VALUES (1, 50), (2, 90)" a
start_serve a
mode=remote; [ -z "${CONTROL:-}" ] || mode=claim
PGOPTIONS="-c commit_mode=$mode" psql -X -c "UPDATE accounts SET balance = balance - 20 WHERE id = 1; UPDATE accounts SET balance = balance + 20 WHERE id = 2" &&
  fail_setup "the message did not fail"
assert_one_of "$(query_remote "SELECT balance FROM accounts")" "50;90"
