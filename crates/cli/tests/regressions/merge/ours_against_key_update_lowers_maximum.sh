#!/usr/bin/env bash
# `ours` against a key update does not replace the MERGE MAX value of that commit with a lower one.
# CONTROL=1 leaves the key as it is.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE players (id INTEGER PRIMARY KEY, score INTEGER MERGE MAX)" "INSERT INTO players VALUES (1, 10)" a b
push_sql a "UPDATE players SET id = ${CONTROL:-2}, score = 99"
commit_sql b "UPDATE players SET score = 20"
try_command b sync --on-conflict ours || try_command b resolve --sql "UPDATE players SET id = 1"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM players")" "ok: 1,99"
