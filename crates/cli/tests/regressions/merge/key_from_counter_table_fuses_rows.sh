#!/usr/bin/env bash
# Two equal rows whose key the same transaction took from a `MERGE SUM` counter do not become one without a conflict.
# CONTROL=1 leaves out the counter's merge rule.
. "$(dirname "$0")/../common.sh"
[ -n "${CONTROL:-}" ] && rule= || rule="MERGE SUM"
create_database "CREATE TABLE sequences (name TEXT PRIMARY KEY, value INTEGER NOT NULL $rule); CREATE TABLE jobs (id INTEGER PRIMARY KEY, kind TEXT)" \
  "INSERT INTO sequences VALUES ('jobs', 0)" a b
insert="UPDATE sequences SET value = value + 1; INSERT INTO jobs SELECT value, 'build' FROM sequences"
push_sql a "$insert"
commit_sql b "$insert"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM jobs")" "conflict: 1" "ok: 2"
