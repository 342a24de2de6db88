#!/usr/bin/env bash
# A value that `resolve --sql` assigns is the cell's value once the merge is complete, or the statements are refused. That also holds if
# a migration has copied the cell to another table or column, or has given it a merge rule.
# CONTROL=1 uses an unrelated migration.
. "$(dirname "$0")/../common.sh"
migrations=(
  "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, title TEXT, priority INTEGER MERGE MAX, size INTEGER); INSERT INTO rebuilt SELECT * FROM issues;
    DROP TABLE issues; ALTER TABLE rebuilt RENAME TO issues"
  "ALTER TABLE issues RENAME priority TO old; ALTER TABLE issues ADD priority INTEGER MERGE MAX; UPDATE issues SET priority = old;
    ALTER TABLE issues DROP old"
  "ALTER TABLE issues ALTER size SET MERGE MAX"
)
columns=(priority priority size)
[ -z "${CONTROL:-}" ] || migrations=("CREATE TABLE unrelated (id INTEGER PRIMARY KEY)")
for index in "${!migrations[@]}"; do
  a=a$index b=b$index column=${columns[index]}
  create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, priority INTEGER MERGE MAX, size INTEGER)" \
    "INSERT INTO issues VALUES (1, 'one', 0, 0)" "$a" "$b"
  push_sql "$a" "UPDATE issues SET title = 'theirs'"
  commit_sql "$b" "UPDATE issues SET title = 'ours'"
  publish_migration "$a" "${migrations[index]}"
  run_command "$b" migrate
  commit_sql "$b" "UPDATE issues SET $column = 50"
  [ "$(get_outcome "$b" sync)" = conflict ] || fail_setup "the sync did not stop"
  if ! try_command "$b" resolve --sql "UPDATE issues SET title = 'both', $column = 7"; then
    run_command "$b" resolve --sql "UPDATE issues SET title = 'both'"
    push_sql "$b" "UPDATE issues SET $column = 7"
  fi
  assert_one_of "$(query_rows "$b" "SELECT title, $column FROM issues")" both,7
done
