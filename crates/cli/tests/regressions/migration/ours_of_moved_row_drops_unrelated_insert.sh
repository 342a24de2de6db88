#!/usr/bin/env bash
# A resolution changes only the conflicting writes, and MERGE SUM adds every commit's difference.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT, uses INTEGER MERGE SUM)" "INSERT INTO tags VALUES (1, 'rsut', 10)" a b
commit_sql b "UPDATE tags SET name = 'rust'"
publish_migration a "ALTER TABLE tags REKEY id FROM (name)"
push_sql a "INSERT INTO tags (name, uses) VALUES ('rust', 500)"
statement="DELETE FROM tags"
[ -z "${CONTROL:-}" ] || statement="UPDATE tags SET uses = 0"
push_sql a "$statement WHERE name = 'rsut'"
assert_one_of "$(deliver_commits b --on-conflict ours): $(query_remote "SELECT name, uses FROM tags")" "ok: rust,510" "conflict: rust,500${CONTROL:+;rsut,0}"
