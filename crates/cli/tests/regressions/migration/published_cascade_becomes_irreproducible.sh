#!/usr/bin/env bash
# A correct migration of the previous release that cascades a tenant's key along two foreign keys still accepts late commits.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
reference="REFERENCES teams (id) ON UPDATE CASCADE"; [ "${CONTROL:-0}" != 1 ] || reference=
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY);
  CREATE TABLE projects (team INTEGER REFERENCES teams (id) ON UPDATE CASCADE, number INTEGER, PRIMARY KEY (team, number));
  CREATE TABLE tasks (team INTEGER $reference, id INTEGER, project INTEGER, PRIMARY KEY (team, id),
    FOREIGN KEY (team, project) REFERENCES projects (team, number) ON UPDATE CASCADE)" \
  "INSERT INTO teams VALUES (1); INSERT INTO projects VALUES (1, 1); INSERT INTO tasks VALUES (1, 1, 1)" a b
publish_migration a "UPDATE teams SET id = id + 100"
commit_sql b "INSERT INTO tasks VALUES (1, 2, 1)"
stop_nodes TERM 1

binary=$current_binary
start_cluster
# The node checks the migration in the background.
is_marked() { "$binary" remote status --url "$cluster_url" | grep -q irreproducible; }
wait_until 20 is_marked
assert_one_of "$(deliver_commits b): $(query_remote "SELECT team, id FROM tasks")" "ok: 101,1;101,2"
