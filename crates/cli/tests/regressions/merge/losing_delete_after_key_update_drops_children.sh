#!/usr/bin/env bash
# When an update wins against a key update and a later delete of its row, the row returns with the children that the delete cascaded to.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE steps (position INTEGER PRIMARY KEY, title TEXT, state TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, step INTEGER REFERENCES steps ON UPDATE CASCADE ON DELETE CASCADE)" \
  "INSERT INTO steps VALUES (1, 'build', 'open'); INSERT INTO notes VALUES ('note', 1)" a b
[ "${CONTROL:-0}" = 1 ] || push_sql a "UPDATE steps SET position = 4"
push_sql a "DELETE FROM steps"
commit_sql b "UPDATE steps SET state = 'done'"
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_remote "SELECT * FROM steps") / $(query_remote "SELECT * FROM notes")" \
  "ok: 1,build,done / note,1" "conflict:  / "
