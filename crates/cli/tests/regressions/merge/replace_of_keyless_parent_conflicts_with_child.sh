#!/usr/bin/env bash
# INSERT OR REPLACE with other values makes another row if the table has only a UNIQUE key, and a concurrent child can be given to that row.
# CONTROL=1 declares that column as the primary key, so that the child merges.
. "$(dirname "$0")/../common.sh"
constraint=UNIQUE
[ -z "${CONTROL:-}" ] || constraint="PRIMARY KEY"
create_database "CREATE TABLE labels (name TEXT $constraint, color TEXT);
  CREATE TABLE issues (id TEXT PRIMARY KEY, label TEXT REFERENCES labels (name))" "INSERT INTO labels VALUES ('bug', 'red')" a b
push_sql a "INSERT OR REPLACE INTO labels VALUES ('bug', 'pink'), ('task', 'blue')"
commit_sql b "INSERT INTO issues VALUES ('login-fails', 'bug')"
if [ -z "${CONTROL:-}" ]; then
  require_stop b "foreign_key issues login-fails"
  run_command b resolve --sql "UPDATE issues SET label = 'bug'"
fi
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM issues")" "ok: login-fails,bug"
