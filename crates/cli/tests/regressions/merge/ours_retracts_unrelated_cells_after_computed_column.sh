#!/usr/bin/env bash
# `ours` in a `migration` conflict on a computed or renamed column keeps the other side's acknowledged writes to the row's other cells.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT, name TEXT, points INTEGER NOT NULL MERGE SUM)" \
  "INSERT INTO users VALUES (1, 'a@example.com', 'Ada', 0), (2, 'b@example.com', 'Bob', 0)" a b
push_sql a "UPDATE users SET name = 'Robert', points = points + 100 WHERE id = 2"
push_sql a "UPDATE users SET email = 'c@example.com' WHERE id = 2"
if [ -n "${CONTROL:-}" ]; then
  publish_migration a "CREATE UNIQUE INDEX users_email ON users (email)"
elif [ "${FORM:-}" = rename ]; then
  publish_migration a "ALTER TABLE users RENAME email TO login; CREATE UNIQUE INDEX users_login ON users (login)"
else
  publish_migration a "ALTER TABLE users ADD COLUMN login TEXT; UPDATE users SET login = lower(email);
    CREATE UNIQUE INDEX users_login ON users (login)"
fi
commit_sql b "UPDATE users SET email = 'c@example.com' WHERE id = 1"
outcome=$(deliver_commits b --on-conflict ours)
assert_one_of "$outcome: $(query_remote "SELECT name, points FROM users WHERE id = 2")" "ok: Robert,100" "conflict: Robert,100"
