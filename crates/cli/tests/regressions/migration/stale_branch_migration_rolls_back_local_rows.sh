#!/usr/bin/env bash
# Migrating a stale branch does not remove or roll back the local rows that the same migration copied on main.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id TEXT PRIMARY KEY); CREATE TABLE drafts (id TEXT PRIMARY KEY, body TEXT)" "INSERT INTO drafts VALUES ('d-1', 'old')" a
run_command a branch feature
push_sql a "UPDATE drafts SET body = 'new'; INSERT INTO drafts VALUES ('d-2', 'second')"
publish_migration a "CREATE LOCAL TABLE my_drafts (id TEXT PRIMARY KEY, body TEXT); INSERT INTO my_drafts SELECT * FROM drafts; DROP TABLE drafts"
run_command a switch feature
# The documented way to bring a branch up to date.
if [ -z "${CONTROL:-}" ]; then
  run_command a migrate --from-branch origin/main
  run_command a merge origin/main
fi
run_command a switch main
assert_one_of "$(query_rows a "SELECT * FROM my_drafts")" "d-1,new;d-2,second"
