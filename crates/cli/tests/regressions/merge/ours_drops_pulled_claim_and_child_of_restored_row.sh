#!/usr/bin/env bash
# A claim and its event that lost to a delete are listed as discarded. They stay so when a later choice discards that delete,
# also in a clone that had pulled them. CONTROL=1 makes an unrelated commit after the pull.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT); CREATE TABLE unrelated (id INTEGER);
  CREATE TABLE events (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE)" "INSERT INTO issues VALUES ('1', 'old', NULL)" a b c
commit_sql a "DELETE FROM issues"
run_command c sql "UPDATE issues SET owner = 'c' WHERE owner IS NULL; INSERT INTO events VALUES ('claimed', '1')" --commit claim --push
commit_sql b "UPDATE issues SET title = 'new'"
run_command b pull
[ -z "${CONTROL:-}" ] || commit_sql b "INSERT INTO unrelated VALUES (1)"
require_discards a "events claimed;issues 1 owner" sync --on-conflict ours
require_discards b "issues 1" sync --on-conflict ours
push_sql b "UPDATE issues SET owner = 'c' WHERE owner IS NULL; INSERT INTO events VALUES ('claimed', '1')"
assert_one_of "$(query_remote "SELECT title, owner, (SELECT count(*) FROM events) FROM issues")" "new,c,1"
