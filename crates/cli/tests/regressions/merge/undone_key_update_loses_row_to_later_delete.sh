#!/usr/bin/env bash
# A row that returns to its former key survives the delete of another row that had that key meanwhile.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')" a b
push_sql a "UPDATE users SET id = 5 WHERE id = 1"
[ -n "${CONTROL:-}" ] || push_sql a "INSERT INTO users VALUES (1, 'guest')"
[ -n "${CONTROL:-}" ] || push_sql a "DELETE FROM users WHERE name = 'guest'"
commit_sql b "INSERT INTO users VALUES (5, 'joe')"
if [ -z "${CONTROL:-}" ]; then
  require_stop b "existence users 5" sync --on-conflict ours
  run_command b resolve --ours
fi
run_command b sync --on-conflict ours
assert_one_of "$(query_remote "SELECT * FROM users ORDER BY id")" "1,ann;2,bob;5,joe"
