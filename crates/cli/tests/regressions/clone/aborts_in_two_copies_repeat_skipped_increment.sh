#!/usr/bin/env bash
# A commit applies once if two copies of a clone abort its migration and merge their kept branches.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a
apply_migration a "ALTER TABLE issues ADD COLUMN votes INTEGER NOT NULL DEFAULT 0 MERGE SUM"
commit_sql a "INSERT INTO issues (id) VALUES (2)"
commit_sql a "UPDATE issues SET votes = votes + 5 WHERE id = $([ -n "${CONTROL:-}" ] && echo 1 || echo 2)"
cp -a a b
for clone in a b; do run_command $clone migrate abort; run_command $clone sync; done
run_command a migrate --from a.migrations --priority normal
run_command a push --upgrade
for clone in a b; do
  run_command $clone sync --migrate
  try_command $clone merge aborted-migration-2
  try_command $clone sync
done
assert_one_of "$(query_remote "SELECT sum(votes) FROM issues")" 5
