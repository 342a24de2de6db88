#!/usr/bin/env bash
# resolve --sql does not delete our restored row together with a newer row that had its content key.
# CONTROL=1 gives the newer row another content key.
. "$(dirname "$0")/../common.sh"
title=old
[ -z "${CONTROL:-}" ] || title=other
create_database "CREATE TABLE issues (id UUID, name TEXT, title TEXT, views INTEGER, CONTENT KEY id FROM (name, title))" \
  "INSERT INTO issues (name, title, views) VALUES ('a', 'old', 0)" a b
commit_sql b "UPDATE issues SET views = 4"
push_sql a "DELETE FROM issues"
publish_migration a "CREATE UNIQUE INDEX by_name ON issues (name);
  CREATE TABLE notes (id UUID PRIMARY KEY); INSERT INTO notes SELECT id FROM issues"
push_sql a "INSERT INTO issues (name, title, views) VALUES ('a', '$title', 0)"
push_sql a "UPDATE issues SET title = 'new'"
[ "$(deliver_commits b)" = conflict ] || fail_setup "the sync has no conflict"
require_discards b "issues;issues;issues title" resolve --ours
run_command b sync
assert_one_of "$(query_remote "SELECT title, views FROM issues")" "old,4"
