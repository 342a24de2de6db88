#!/usr/bin/env bash
# Promise (merging.md#resolving): the actions of `resolve --sql` do not reach the child of the other row of a `unique` conflict.
# Cause (04d1e707): check_children_of_duplicates finds the new value only in `holders`, which lacks a row whose primary key has changed too.
# CONTROL=1 keeps the primary key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON UPDATE CASCADE)" "" a b
push_sql a "INSERT INTO users VALUES (1, 'al', 'Alice'); INSERT INTO grants VALUES (1, 'al')"
commit_sql b "INSERT INTO users VALUES (2, 'al', 'Albert')"
try_command b sync
assignment="id = 9,"; [ -z "${CONTROL:-}" ] || assignment=
try_command b resolve --sql "UPDATE users SET $assignment login = 'albert' WHERE id = 2" && sync_clones b
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users USING (login)")" Alice
