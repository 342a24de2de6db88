#!/usr/bin/env bash
# A late change of a comma-separated list whose positions became keys never moves a newer update to another element.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, steps TEXT)" "INSERT INTO issues VALUES (1, 'build,deploy')" a b
publish_migration a "CREATE TABLE steps (issue INTEGER, position INTEGER, title TEXT, done INTEGER DEFAULT 0, PRIMARY KEY (issue, position));
  INSERT INTO steps (issue, position, title)
    SELECT i.id, j.key, j.value FROM issues i, json_each('[\"' || replace(i.steps, ',', '\",\"') || '\"]') j;
  ALTER TABLE issues DROP COLUMN steps"
push_sql a "UPDATE steps SET done = 1 WHERE title = 'build'"
steps=review,build,deploy; [ "${CONTROL:-0}" != 1 ] || steps=build,deploy,review
commit_sql b "UPDATE issues SET steps = '$steps'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT title FROM steps WHERE done")" "conflict: build" "ok: build"
