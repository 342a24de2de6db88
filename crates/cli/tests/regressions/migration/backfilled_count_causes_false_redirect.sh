#!/usr/bin/env bash
# A late reassignment of one issue does not conflict with a newer reference to its former owner, whom SELECT DISTINCT still yields.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, 'ann'), (2, 'ann'), (3, 'bob')" a b
backfill="UPDATE users SET issue_count = (SELECT count(*) FROM issues WHERE owner = users.name)"; [ "${CONTROL:-0}" != 1 ] || backfill=
publish_migration a "CREATE TABLE users (id UUID, name TEXT, issue_count INTEGER NOT NULL DEFAULT 0, CONTENT KEY id FROM (name));
  CREATE TABLE comments (id INTEGER PRIMARY KEY, author UUID REFERENCES users (id));
  INSERT INTO users (name) SELECT DISTINCT owner FROM issues; $backfill"
push_sql a "INSERT INTO comments SELECT 1, id FROM users WHERE name = 'ann'"
commit_sql b "UPDATE issues SET owner = 'bob' WHERE id = 1"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT owner FROM issues WHERE id = 1")" "ok: bob"
