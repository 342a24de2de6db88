#!/usr/bin/env bash
# When the delete of an issue loses, its watch returns although its other parent has a new key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE watches (issue INTEGER REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE,
    watcher INTEGER REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE, PRIMARY KEY (issue, watcher))" \
  "INSERT INTO issues VALUES (1, NULL); INSERT INTO users VALUES (2, NULL); INSERT INTO watches VALUES (1, 2)" a b
push_sql a "DELETE FROM issues"
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET id = 3"
commit_sql b "UPDATE issues SET title = 'edited'"
if [ -z "${CONTROL:-}" ]; then
  require_stop b "foreign_key watches 1 2" sync --on-conflict ours
  run_command b resolve --sql "UPDATE watches SET watcher = 3"
fi
outcome=$(get_outcome b sync --on-conflict ours)
assert_one_of "$outcome" ok
assert_one_of "$outcome: $(query_remote "SELECT issue FROM watches JOIN users ON id = watcher")" "ok: 1"
