#!/usr/bin/env bash
# With commit_mode = remote, a message with a write and then a query that times out has no effect, or fails with 08007.
# A client that repeats the message after 57014 would otherwise apply the write twice.
# CONTROL=1 uses commit_mode = claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)" "INSERT INTO accounts VALUES (1, 50)" a
start_serve a
mode=remote
[ -z "${CONTROL:-}" ] || mode=claim
error=$(PGOPTIONS="-c commit_mode=$mode -c statement_timeout=2s" psql -qX -v VERBOSITY=sqlstate \
  -c "UPDATE accounts SET balance = balance - 20; $(render_series 1e18) SELECT count(*) FROM series" 2>&1)
assert_one_of "${error##* }: $(query_remote "SELECT balance FROM accounts")" "57014: 50" "55000: 50" "08007: 30"
