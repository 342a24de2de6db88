#!/usr/bin/env bash
# A new child follows our rename of a parent that both sides had inserted.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (name TEXT PRIMARY KEY);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, label TEXT REFERENCES labels ON UPDATE CASCADE)" "" a b
push_sql a "INSERT INTO labels VALUES ('bug')"
[ -z "${CONTROL:-}" ] || run_command b sync
push_sql b "INSERT OR IGNORE INTO labels VALUES ('bug'); INSERT INTO issues VALUES (1, 'bug')"
commit_sql a "UPDATE labels SET name = 'defect'"
run_command a sync --on-conflict ours
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,defect"
