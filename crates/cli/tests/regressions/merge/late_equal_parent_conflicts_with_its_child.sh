#!/usr/bin/env bash
# A late parent that a migration makes equal to a newer insert is one row with it, and keeps the children of both.
# CONTROL=1 refers to the primary key.
. "$(dirname "$0")/../common.sh"
column=login
[ -z "${CONTROL:-}" ] || column=id
create_database "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE posts (id TEXT PRIMARY KEY, author TEXT REFERENCES users ($column) ON UPDATE CASCADE)" "" a b
commit_sql b "INSERT INTO users VALUES ('cy', 'Cy'); INSERT INTO posts SELECT 'late', $column FROM users"
publish_migration a "UPDATE users SET login = lower(login)"
push_sql a "INSERT INTO users VALUES ('cy', 'cy'); INSERT INTO posts VALUES ('new', 'cy')"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT * FROM posts")" "ok: late,cy;new,cy"
