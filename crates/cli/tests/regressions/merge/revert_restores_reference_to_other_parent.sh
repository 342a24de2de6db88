#!/usr/bin/env bash
# A revert does not restore a child whose parent has left its key to another row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO users VALUES (1, 'ann'), (2, 'bob'), (3, 'eve'); INSERT INTO issues VALUES (1, 3)" a b
push_sql a "INSERT INTO users VALUES (4, 'joe'); INSERT INTO issues VALUES (2, 4)"
push_sql a "DELETE FROM issues WHERE id = 2"
delete_id=$(get_head_id a)
[ -n "${CONTROL:-}" ] || commit_sql b "INSERT INTO users VALUES (4, 'kim')"
run_command b sync --on-conflict ours
run_command a sync
assert_one_of "$(get_outcome a revert "$delete_id"): $(query_rows a "SELECT name FROM issues JOIN users ON users.id = owner WHERE issues.id = 2")" "ok: joe" "conflict: "
