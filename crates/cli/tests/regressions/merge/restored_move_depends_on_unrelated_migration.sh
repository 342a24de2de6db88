#!/usr/bin/env bash
# The resolutions `ours`, `theirs` and `ours` give the same rows with and without an unrelated migration.
. "$(dirname "$0")/../common.sh"

# compute_final_rows DATABASE MIGRATION_SQL: an empty MIGRATION_SQL publishes no further version.
compute_final_rows() {
  local author=$1 late=$1-late choice
  create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues (id))" "INSERT INTO issues VALUES ('1', 'old', 0)" "$author" "$late"
  commit_sql "$late" "UPDATE issues SET title = 'late'"
  publish_migration "$author" "ALTER TABLE issues REKEY id FROM (title)"
  push_sql "$author" "UPDATE issues SET views = views + 1"
  push_sql "$author" "INSERT INTO comments SELECT 'c', id FROM issues"
  [ -z "$2" ] || publish_migration "$author" "$2"
  run_command "$late" migrate
  commit_sql "$late" "UPDATE issues SET title = 'new'"
  try_command "$late" sync
  for choice in "--ours issues" "--theirs comments" "--ours issues" "--ours issues"; do
    [ "$("$binary" -C "$late" status --json | jq .conflict_count)" = 0 ] || try_command "$late" resolve $choice
  done
  printf '%s: ' "$(get_outcome "$late" sync)"
  query_remote "SELECT title, views, (SELECT count(*) FROM comments) FROM issues" "$cluster_url/$author"
}

initialize_cluster 1
start_cluster
expected_rows=$(compute_final_rows a "")
assert_one_of "$expected_rows" "ok: new,1,1" "conflict: old,1,1"
assert_one_of "$(compute_final_rows b "$([ -n "${CONTROL:-}" ] || echo "CREATE TABLE unrelated (id TEXT PRIMARY KEY)")")" "$expected_rows"
