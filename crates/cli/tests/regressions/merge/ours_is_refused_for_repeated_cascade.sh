#!/usr/bin/env bash
# Promise (merging.md#resolving): a losing key update is undone with the effects of its foreign key actions.
# Cause (069a4270, inferred): a's resolution repeats the winning ON UPDATE CASCADE as a write of its own, which outlives the key update.
# CONTROL=1 leaves out the assignment that the cascade defeats.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE tasks (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob'); INSERT INTO tasks VALUES (1, 1)" a b c
[ -n "${CONTROL:-}" ] || push_sql c "UPDATE tasks SET owner = 2"
commit_sql a "UPDATE users SET id = 10 WHERE id = 1"
run_command a sync --on-conflict ours
commit_sql b "UPDATE users SET name = 'Ada L' WHERE id = 1"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT name FROM users WHERE id = 1")" "ok: Ada L"
