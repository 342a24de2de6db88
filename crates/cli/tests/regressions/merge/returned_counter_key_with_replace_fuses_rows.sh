#!/usr/bin/env bash
# Two equal rows whose key the same transaction took from a counter with RETURNING do not become one without a conflict.
# CONTROL=1 uses a plain INSERT.
. "$(dirname "$0")/../common.sh"
[ -n "${CONTROL:-}" ] && verb=INSERT || verb=REPLACE
create_database "CREATE TABLE sequences (name TEXT PRIMARY KEY, value INTEGER NOT NULL MERGE SUM); CREATE TABLE jobs (id INTEGER PRIMARY KEY, kind TEXT)" \
  "INSERT INTO sequences VALUES ('jobs', 1); INSERT INTO jobs VALUES (1, 'lint')" a b
sql="UPDATE sequences SET value = value + 1 RETURNING value; $verb INTO jobs VALUES (2, 'build')"
push_sql a "$sql"
commit_sql b "$sql"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM jobs")" "conflict: 2" "ok: 3"
