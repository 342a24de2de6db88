#!/usr/bin/env bash
# A late parent that REKEY makes one row with a newer insert keeps its child, which refers to a UNIQUE column.
# CONTROL=1 refers to the primary key.
. "$(dirname "$0")/../common.sh"
column=name
[ -z "${CONTROL:-}" ] || column=id
create_database "CREATE TABLE labels (id TEXT PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE issues (id TEXT PRIMARY KEY, label TEXT REFERENCES labels ($column))" "" a b
commit_sql b "INSERT INTO labels VALUES ('random-1', 'bug'); INSERT INTO issues SELECT 'late', $column FROM labels"
publish_migration a "ALTER TABLE labels REKEY id FROM (name)"
push_sql a "INSERT INTO labels (name) VALUES ('bug')"
assert_one_of "$(deliver_commits b --on-conflict theirs): $(query_remote "SELECT issues.id, name FROM issues JOIN labels ON label = labels.$column")" "ok: late,bug"
