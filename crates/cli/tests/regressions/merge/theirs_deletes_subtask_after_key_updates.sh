#!/usr/bin/env bash
# theirs for an edit of one renamed subtask loses no other subtask that the same statement renamed.
. "$(dirname "$0")/../common.sh"
epic=${CONTROL:+NULL}
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, epic TEXT REFERENCES issues ON UPDATE CASCADE)" \
  "INSERT INTO issues VALUES ('1', 'epic', NULL), ('2', 'two', ${epic:-'1'}), ('3', 'three', ${epic:-'1'})" a b
commit_sql b "UPDATE issues SET id = 'web-' || id"
push_sql a "UPDATE issues SET title = 'edited' WHERE id = '2'"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_remote "SELECT title FROM issues ORDER BY 1")" \
  "ok: edited;epic;three" "conflict: edited;epic;three"
