#!/usr/bin/env bash
# The leader logs one line with the kind of the conflict for each push that it leaves to the clone, and none for one that it resolves.
. "$(dirname "$0")/../common.sh"
initialize_cluster 1
sed -i -e '/^log_level = /d' -e '1i log_level = "debug"' remote/node*/config.toml
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT UNIQUE)" "INSERT INTO t VALUES (1, 'first')" a b
push_sql a "UPDATE t SET name = 'theirs'"
run_command b sql "UPDATE t SET name = 'ours'" --commit edit --sync --on-conflict ours
push_sql a "INSERT INTO t VALUES (2, 'equal')"
run_command b sql "INSERT INTO t VALUES (3, 'equal')" --commit edit --sync --on-conflict ours
assert_one_of "$(grep 'left the conflicts of a push to its clone' node1.log | grep -o '"kind":"[A-Za-z]*"')" '"kind":"Unique"'
