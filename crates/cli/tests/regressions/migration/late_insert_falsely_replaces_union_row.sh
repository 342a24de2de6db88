#!/usr/bin/env bash
# A late insert that only raises a backfilled count of a row made by UNION is delivered without a conflict.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, reporter TEXT); CREATE TABLE unused (id INTEGER PRIMARY KEY)" \
  "INSERT INTO issues VALUES (1, 'ann', 'bob')" a b
cleanup="DROP TABLE unused"; [ "${CONTROL:-0}" != 1 ] || cleanup=
publish_migration a "CREATE TABLE users (id UUID, name TEXT, issue_count INTEGER NOT NULL DEFAULT 0, CONTENT KEY id FROM (name));
  INSERT INTO users (name) SELECT owner FROM issues UNION SELECT reporter FROM issues;
  UPDATE users SET issue_count = (SELECT count(*) FROM issues WHERE owner = users.name); $cleanup"
commit_sql b "INSERT INTO issues VALUES (2, 'ann', 'bob')"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT issue_count FROM users WHERE name = 'ann'")" "ok: 2"
