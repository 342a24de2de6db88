#!/usr/bin/env bash
# The merge of work whose migration has got another number keeps the parent that each reference meant, or is refused.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" "INSERT INTO users VALUES (1, 'Ann'), (2, 'Bob')" a b
migration="CREATE TABLE grants (role TEXT PRIMARY KEY, user_id INTEGER REFERENCES users)"
apply_migration a "$migration"
commit_sql a "INSERT INTO grants SELECT 'admin', id FROM users WHERE name = 'Bob'"
cp -r a.migrations b.migrations && rm b.migrations/0002*
publish_migration b "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
[ -n "${CONTROL:-}" ] || { push_sql b "DELETE FROM users WHERE name = 'Bob'"; push_sql b "INSERT INTO users VALUES (2, 'Cy')"; }
publish_migration b "$migration"
run_command a migrate abort
run_command a sync --migrate
try_command a merge aborted-migration-2
sync_clones a
assert_one_of "$(query_remote "SELECT name FROM grants JOIN users ON id = user_id")" "" Bob
