#!/usr/bin/env bash
# After two merged branches have migrated, the migration of main copies main's later updates of their rows.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE drafts (id TEXT PRIMARY KEY, body TEXT)" ""
for branch in x y; do
  run_command a switch -c $branch
  commit_sql a "INSERT INTO drafts VALUES ('$branch', 'old')"
  run_command a switch main
done
for branch in x y; do run_command a merge $branch; done
commit_sql a "UPDATE drafts SET body = 'new'"
write_migration a "CREATE LOCAL TABLE my_drafts (id TEXT PRIMARY KEY, body TEXT); INSERT INTO my_drafts SELECT * FROM drafts; DROP TABLE drafts"
# The trigger is that two branches migrate before main.
for branch in x $([ -n "${CONTROL:-}" ] || echo y) main; do
  run_command a switch $branch
  run_command a migrate --from a.migrations
done
assert_one_of "$(query_rows a "SELECT * FROM my_drafts")" "x,new;y,new"
