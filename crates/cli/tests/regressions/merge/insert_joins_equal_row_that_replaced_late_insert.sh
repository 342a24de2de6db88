#!/usr/bin/env bash
# An insert has become one row with an equal late insert. It conflicts if a choice then discards that insert and a migration puts an older row under the key.
# Cause: the two rows are equal in every cell, so the migrated row does not change. CONTROL=1 gives them different counters.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, title TEXT, views INTEGER DEFAULT 0 MERGE SUM)" \
  "INSERT INTO issues VALUES (2, 2, 'same', 1)" a b c
publish_migration a "ALTER TABLE issues REKEY id FROM (code)"
push_sql a "INSERT INTO issues (code, title, views) VALUES (1, 'same', 10)"
commit_sql b "INSERT INTO issues VALUES (0, 1, 'same', $((1 + ${CONTROL:-0})))"
commit_sql c "UPDATE issues SET code = 1"
assert_one_of "$(deliver_commits b) $(deliver_commits c)" "ok conflict"
run_command c resolve --ours
assert_one_of "$(get_outcome c sync): $(query_remote "SELECT count(*) FROM issues")" "conflict: 2"
