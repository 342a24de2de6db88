#!/usr/bin/env bash
# A cascade and a concurrent write to another column of one foreign key do not give the child a parent that neither author meant.
# CONTROL=1 has no third board.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE boards (project TEXT, name TEXT, PRIMARY KEY (project, name));
  CREATE TABLE cards (id INTEGER PRIMARY KEY, project TEXT, board TEXT, FOREIGN KEY (project, board) REFERENCES boards ON UPDATE CASCADE)" \
  "INSERT INTO boards VALUES ('web', 'todo'), ('api', 'todo'); INSERT INTO cards VALUES (1, 'web', 'todo')" a b
[ -n "${CONTROL:-}" ] || { push_sql a "INSERT INTO boards VALUES ('api', 'backlog')"; sync_clones b; }
commit_sql b "UPDATE cards SET project = 'api', board = 'todo'"
push_sql a "UPDATE boards SET name = 'backlog' WHERE project = 'web'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT project, board FROM cards")" "conflict: web,backlog" "ok: api,todo"
