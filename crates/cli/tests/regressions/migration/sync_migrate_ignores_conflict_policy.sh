#!/usr/bin/env bash
# `sync --migrate --on-conflict theirs` upgrades a clone whose commit has a plain conflict, also if the admin had to correct a row first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT, name TEXT)" \
  "INSERT INTO users VALUES (1, 'one', NULL), (2, 'one', NULL), (3, 'three', NULL)" a b
commit_sql b "UPDATE users SET name = 'from b' WHERE id = 3; INSERT INTO users VALUES (4, 'four', NULL)"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET name = 'from a' WHERE id = 3"
push_sql a "UPDATE users SET email = 'two' WHERE id = 2"
publish_migration a "CREATE UNIQUE INDEX users_email ON users (email)"
outcome=$(get_outcome b sync --migrate --on-conflict theirs)
assert_one_of "$outcome: $(query_remote "SELECT email FROM users ORDER BY id")" "ok: one;two;three;four"
