#!/usr/bin/env bash
# If a late commit moves a row to the key of a newer insert and wins, that insert is listed as discarded.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT, uses INTEGER MERGE SUM)" "INSERT INTO tags VALUES (1, 'rsut', 10)" a b
commit_sql b "UPDATE tags SET name = 'rust'"
publish_migration a "ALTER TABLE tags REKEY id FROM (name)"
push_sql a "INSERT INTO tags (name, uses) VALUES ('rust', 500)"
statement="DELETE FROM tags"
[ -z "${CONTROL:-}" ] || statement="UPDATE tags SET uses = 0"
push_sql a "$statement WHERE name = 'rsut'"
run_command b migrate
require_discards b "tags;tags${CONTROL:+ uses}" sync --on-conflict ours
push_sql b "UPDATE tags SET uses = uses + 500"
assert_one_of "$(query_remote "SELECT name, uses FROM tags")" rust,510
