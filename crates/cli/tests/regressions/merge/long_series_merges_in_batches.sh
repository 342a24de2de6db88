#!/usr/bin/env bash
# A pull and a branch merge of a series that is too long for one batch combine its writes with concurrent ones, and
# find a conflict in its last commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER DEFAULT 0 MERGE SUM, name TEXT, body BLOB)" "INSERT INTO t (id, n) VALUES (0, 0)" a b
run_command a switch -c work main
commit_sql a "UPDATE t SET n = n + 1000"
run_command a switch main
for index in {1..14}; do commit_sql b "UPDATE t SET n = n + 1 WHERE id = 0; INSERT INTO t (id, body) VALUES ($index, randomblob(3000000))"; done
push_sql a "UPDATE t SET n = n + 100, name = 'theirs'"
summary="SELECT sum(n), max(name), count(body) FROM t"
cp -a b conflicting
commit_sql conflicting "UPDATE t SET name = 'ours' WHERE id = 0"
assert_one_of "$(get_outcome conflicting pull): $(query_rows conflicting "$summary")" "conflict: 14,ours,14"
run_command b pull
assert_one_of "$(query_rows b "$summary")" "114,theirs,14"
sync_clones b a
run_command a switch work
run_command a merge main
assert_one_of "$(query_rows a "$summary"): $(query_rows a "SELECT message FROM anabranch_log LIMIT 1")" "1114,theirs,14: Merge main"
run_command a verify
run_command a switch main
run_command a merge work
run_command a sync
assert_one_of "$(query_remote "$summary")" "1114,theirs,14"
