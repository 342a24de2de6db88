#!/usr/bin/env bash
# Promise (docs/command-line.md): `-C DIRECTORY` "uses the clone in or above DIRECTORY instead of the current directory".
# From inside clone a, `-C ../b` acts on clone a if b exists and is no clone, as after an interrupted `clone`.
# `reset --hard` then discards the uncommitted rows of a, and queries and writes use the wrong database.
# Cause: find_clone_directory in client/src/storage/clone_storage.rs walks the lexical ancestors of "/x/a/../b", which include "/x/a".
# CONTROL=1 names b by its absolute path.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" ""
run_command a sql "INSERT INTO issues VALUES (1)"
mkdir b
directory=../b
[ -z "${CONTROL:-}" ] || directory=$PWD/b
outcome=$(cd a && get_outcome "$directory" reset --hard)
assert_one_of "$outcome: $(query_rows a "SELECT id FROM issues")" "not_found: 1"
