#!/usr/bin/env bash
# A new clone has the rows of a migration's local statements, also if the version before that migration is retired.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE settings (name TEXT PRIMARY KEY, value INTEGER NOT NULL);
  INSERT INTO settings VALUES ('limit', 10)" "INSERT INTO issues VALUES (1), (2)" a
publish_migration a "CREATE LOCAL TABLE seen (id INTEGER PRIMARY KEY); INSERT INTO seen SELECT id FROM issues;
  INSERT INTO settings SELECT 'cursor', max(id) FROM issues"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1 --force
run_command . clone "$cluster_url/a" b
assert_one_of "$(query_rows b "SELECT * FROM settings") and $(query_rows b "SELECT * FROM seen")" "cursor,2;limit,10 and 1;2"
