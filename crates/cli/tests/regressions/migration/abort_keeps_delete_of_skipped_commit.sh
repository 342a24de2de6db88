#!/usr/bin/env bash
# An abort applies no part of a skipped commit that had removed a violation.
# CONTROL=1 has no UNIQUE violation.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT)" "" a b
push_sql a "INSERT INTO users VALUES (1, 'sam${CONTROL:-}', 'Samuel')"
commit_sql b "INSERT INTO users VALUES (2, 'sam', 'Samantha')"
cp -r a.migrations b.migrations
apply_migration b "CREATE TABLE guests (id INTEGER PRIMARY KEY, name TEXT)"
commit_sql b "INSERT INTO guests SELECT id, name FROM users; DELETE FROM users"
try_command b pull
assert_one_of "$(get_outcome b migrate abort)" ok
assert_one_of "$(query_rows b "SELECT name FROM users WHERE id = 2")" Samantha
