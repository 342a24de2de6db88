#!/usr/bin/env bash
# An abort that skips the reinsert of a parent delivers no substitute for it at the old version.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL MERGE SUM);
  CREATE TABLE cards (id INTEGER PRIMARY KEY, account_id INTEGER REFERENCES accounts)" "INSERT INTO accounts VALUES (1, 100)" a b
push_sql a "INSERT INTO cards VALUES (1, 1)"
commit_sql b "DELETE FROM accounts"
cp -r a.migrations b.migrations
apply_migration b "ALTER TABLE accounts ADD COLUMN owner TEXT"
commit_sql b "INSERT INTO accounts VALUES (1, 100, 'ann')"
require_stop b "foreign_key cards 1" pull
require_discards b "accounts 1;accounts 1" pull --on-conflict theirs
run_command b migrate abort
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT * FROM accounts")" "ok: 1,100"
