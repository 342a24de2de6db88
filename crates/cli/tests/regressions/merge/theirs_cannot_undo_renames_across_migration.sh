#!/usr/bin/env bash
# `theirs` undoes two renames of a referenced UNIQUE value, also if a migration between them has rewritten the column.
. "$(dirname "$0")/../common.sh"
migration="UPDATE users SET login = lower(login)"
[ -z "${CONTROL:-}" ] || migration="ALTER TABLE users ADD COLUMN name TEXT"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE posts (id TEXT PRIMARY KEY, author TEXT REFERENCES users (login) ON UPDATE CASCADE)" "INSERT INTO users VALUES (1, 'ada')" a b
commit_sql b "UPDATE users SET login = 'ada.l'"
push_sql a "INSERT INTO posts VALUES ('hello', 'ada')"
publish_migration a "$migration"
run_command b migrate
commit_sql b "UPDATE users SET login = 'lovelace'"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT posts.id, login FROM posts JOIN users ON author = login")" "ok: hello,ada"
