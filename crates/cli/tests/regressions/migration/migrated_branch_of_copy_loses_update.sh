#!/usr/bin/env bash
# A copy's branch that has migrated and then lowered a MAX cell of an inherited insert conflicts with the original's equal insert.
# The update is delivered after `resolve --ours` and the same write. An update that raises the cell merges without a conflict.
# CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
check_migration() {
  local original=$1 copy=$1_copy outcome update="UPDATE users SET level = 2 WHERE uid = 102"
  create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, uid INTEGER, level INTEGER MERGE MAX)" "INSERT INTO users VALUES (1, 101, 5)" $original
  run_command $original sql "INSERT INTO users VALUES (2, 102, 5), (3, 103, 5)"
  cp -a $original $copy
  push_sql $original "INSERT INTO users VALUES (4, 104, 5)"
  run_command $copy commit -m edit
  run_command $copy switch -c feature
  if [ -z "${CONTROL:-}" ]; then
    publish_migration $original "$2"
    run_command $copy migrate
  fi
  commit_sql $copy "$update; UPDATE users SET level = 9 WHERE uid = 103"
  run_command $copy switch main
  run_command $copy sync --migrate
  outcome="$(get_outcome $copy merge feature) $(query_rows $copy "SELECT count(*) FROM anabranch_conflicts")"
  assert_one_of "$outcome" "conflict 1"
  run_command $copy resolve --ours
  push_sql $copy "$update"
  assert_one_of "$(query_remote "SELECT level FROM users ORDER BY uid" "$cluster_url/$original")" "5;2;9;5"
}
check_migration a "ALTER TABLE users ADD COLUMN name TEXT"
check_migration b "ALTER TABLE users REKEY id FROM (uid)"
