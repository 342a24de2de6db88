#!/usr/bin/env bash
# A migration may update a tenant's key that two cascading foreign keys carry into a child's primary key.
. "$(dirname "$0")/../common.sh"
reference="REFERENCES teams (id) ON UPDATE CASCADE"; [ "${CONTROL:-0}" != 1 ] || reference=
create_local_database "CREATE TABLE teams (id INTEGER PRIMARY KEY);
  CREATE TABLE projects (team INTEGER REFERENCES teams (id) ON UPDATE CASCADE, number INTEGER, PRIMARY KEY (team, number));
  CREATE TABLE tasks (team INTEGER $reference, id INTEGER, project INTEGER, PRIMARY KEY (team, id),
    FOREIGN KEY (team, project) REFERENCES projects (team, number) ON UPDATE CASCADE)" \
  "INSERT INTO teams VALUES (1); INSERT INTO projects VALUES (1, 1); INSERT INTO tasks VALUES (1, 1, 1)"
assert_one_of "$(try_migration a "UPDATE teams SET id = id + 100"): $(query_rows a "SELECT team FROM tasks")" "ok: 101"
