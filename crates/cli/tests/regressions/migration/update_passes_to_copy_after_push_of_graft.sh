#!/usr/bin/env bash
# An update of a copy on a branch conflicts if an undeliverable commit had made the migration select another row for its key,
# also if an earlier push has skipped that commit. CONTROL=1 does not retire the version.
. "$(dirname "$0")/../common.sh"
# The second source has no lineage.
sources=(comments "(SELECT DISTINCT * FROM comments)")
for index in 0 1; do
  create_database "CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER, body TEXT)" \
    "INSERT INTO comments VALUES (1, 1, 'first'), (2, 1, 'second')" "a$index" "b$index"
  commit_sql "b$index" "UPDATE comments SET issue = 2 WHERE id = 2"
  publish_migration "a$index" "CREATE TABLE newest (issue INTEGER PRIMARY KEY, body TEXT, is_read INTEGER);
    INSERT INTO newest SELECT issue, body, 0 FROM ${sources[index]} c
    WHERE NOT EXISTS (SELECT 1 FROM comments later WHERE later.issue = c.issue AND later.id > c.id)"
  run_command "b$index" migrate
  run_command "b$index" switch -c task
  commit_sql "b$index" "UPDATE newest SET is_read = 1 WHERE body = 'first'"
  run_command "b$index" switch main
  expected="ok: first"
  if [ -z "${CONTROL:-}" ]; then
    run_command "a$index" remote retire-version 1 --force
    [ "$(get_outcome "b$index" sync)" = schema_version ] || fail_setup "the first sync did not report the undeliverable commit"
    expected="conflict: "
  fi
  sync_clones "b$index"
  outcome=$(get_outcome "b$index" merge task)
  [ "$outcome" != schema_version ] || outcome=$(get_outcome "b$index" merge task)
  [ "$outcome" != ok ] || outcome=$(get_outcome "b$index" sync)
  assert_one_of "$outcome: $(query_remote "SELECT body FROM newest WHERE is_read" "$cluster_url/a$index")" "$expected"
done
