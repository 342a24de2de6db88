#!/usr/bin/env bash
# `ours` lists the other side's new child as discarded, if we have renamed a parent that both sides had inserted.
# CONTROL=1 pulls our insert first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (name TEXT PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, label TEXT REFERENCES labels ON UPDATE CASCADE)" "" a b
push_sql a "INSERT INTO labels VALUES ('bug')"
[ -z "${CONTROL:-}" ] || run_command b sync
push_sql b "INSERT OR IGNORE INTO labels VALUES ('bug'); INSERT INTO issues VALUES (1, 'bug')"
commit_sql a "UPDATE labels SET name = 'defect'"
require_discards a "issues 1$([ -n "${CONTROL:-}" ] || echo ";labels bug")" sync --on-conflict ours
push_sql a "INSERT INTO issues SELECT 1, name FROM labels"
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,defect"
