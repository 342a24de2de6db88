#!/usr/bin/env bash
# Promise (docs/guarantees.md): unpushed commits can be delivered.
# A script reads a column, drops it and inserts a row. It commits, but every push fails with "commit ... is invalid: issues has no column 1",
# and without a hint, so neither that commit nor any later one can be delivered.
# Cause: OpenTransaction::change_workspace keeps rows.read_set across DDL, so ReadTracker::record_write logs the dropped column as read
# by the insert. The clone does not validate the commit, and the remote does.
# CONTROL=1 runs the insert in a command of its own.
. "$(dirname "$0")/../common.sh"
initialize_cluster 1
start_cluster
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, name TEXT, title TEXT)" "INSERT INTO issues VALUES (1, 'a', NULL)"
first_sql="UPDATE issues SET title = name; ALTER TABLE issues DROP COLUMN name;"
[ -z "${CONTROL:-}" ] || { run_command a sql "$first_sql"; first_sql=; }
commit_sql a "$first_sql INSERT INTO issues VALUES (2, 'b')"
run_command a remote add origin "$cluster_url/a"
assert_one_of "$(get_outcome a push): $(query_remote "SELECT * FROM issues")" "ok: 1,a;2,b"
