#!/usr/bin/env bash
# The merge of work whose migration has got another number is refused if a row that it deletes has changed since.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'one'), (2, 'two')" a b
migration="ALTER TABLE issues ADD COLUMN label TEXT"
apply_migration a "$migration"
commit_sql a "DELETE FROM issues WHERE id = 1; UPDATE issues SET label = 'kept'"
cp -r a.migrations b.migrations && rm b.migrations/0002*
publish_migration b "ALTER TABLE issues ADD COLUMN owner TEXT"
push_sql b "UPDATE issues SET owner = 'bob' ${CONTROL:+, title = 'first'} WHERE id = 1"
publish_migration b "$migration"
run_command a migrate abort
run_command a sync --migrate
try_command a merge aborted-migration-2
sync_clones a
assert_one_of "$(query_remote "SELECT owner FROM issues WHERE id = 1")" bob
