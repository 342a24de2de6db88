#!/usr/bin/env bash
# An update of a copy conflicts if an undeliverable commit had made the migration select another row for its key.
# CONTROL=1 does not retire the version, so that the update reaches the row that its author saw.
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
  commit_sql "b$index" "UPDATE newest SET is_read = 1 WHERE body = 'first'"
  expected="ok: first"
  if [ -z "${CONTROL:-}" ]; then
    run_command "a$index" remote retire-version 1 --force
    [ "$(get_outcome "b$index" sync)" = schema_version ] || fail_setup "the first sync did not report the undeliverable commit"
    expected="conflict: "
  fi
  assert_one_of "$(get_outcome "b$index" sync): $(query_remote "SELECT body FROM newest WHERE is_read" "$cluster_url/a$index")" "$expected"
done
