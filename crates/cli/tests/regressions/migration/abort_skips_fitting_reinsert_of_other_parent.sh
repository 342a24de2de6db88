#!/usr/bin/env bash
# An abort replays a fitting reinsert, also if one pull resolved its conflict together with that of a skipped commit.
# CONTROL=1 leaves the new column of the first parent NULL.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL MERGE SUM);
  CREATE TABLE cards (id INTEGER PRIMARY KEY, account_id INTEGER REFERENCES accounts)" "INSERT INTO accounts VALUES (1, 100), (2, 200)" a b
push_sql a "INSERT INTO cards VALUES (1, 1), (2, 2)"
commit_sql b "DELETE FROM accounts"
cp -r a.migrations b.migrations
apply_migration b "ALTER TABLE accounts ADD COLUMN owner TEXT"
owner="'ann'"; [ -z "${CONTROL:-}" ] || owner=NULL
commit_sql b "INSERT INTO accounts VALUES (1, 100, $owner)"
commit_sql b "INSERT INTO accounts VALUES (2, 200, NULL)"
require_stop b "foreign_key cards 1;foreign_key cards 2" pull
require_discards b "cards 1;cards 2" pull --on-conflict ours
commit_sql b "UPDATE accounts SET balance = balance + 5 WHERE id = 2"
try_command b migrate abort
try_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT balance FROM accounts WHERE id = 2")" 205
