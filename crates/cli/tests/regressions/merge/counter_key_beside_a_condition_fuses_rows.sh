#!/usr/bin/env bash
# Two equal rows whose key came from a counter do not become one because the statement also requires a row of their table.
# CONTROL=1 leaves out that condition.
. "$(dirname "$0")/../common.sh"
[ -n "${CONTROL:-}" ] && filter= || filter="WHERE EXISTS (SELECT 1 FROM jobs WHERE kind = 'lint')"
create_database "CREATE TABLE sequences (name TEXT PRIMARY KEY, value INTEGER NOT NULL MERGE SUM); CREATE TABLE jobs (id INTEGER PRIMARY KEY, kind TEXT)" \
  "INSERT INTO sequences VALUES ('jobs', 1); INSERT INTO jobs VALUES (1, 'lint')" a b
sql="UPDATE sequences SET value = value + 1; INSERT INTO jobs SELECT value, 'build' FROM sequences $filter"
push_sql a "$sql"
commit_sql b "$sql"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM jobs")" "conflict: 2" "ok: 3"
