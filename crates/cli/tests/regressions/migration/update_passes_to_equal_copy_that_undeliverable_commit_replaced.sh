#!/usr/bin/env bash
# A write or a child of a copy conflicts if an undeliverable commit had made the migration select another row with equal cells.
# That commit has written either the selected row, or only the row that had displaced it.
# CONTROL=1 does not retire the version, so that the write reaches the row that its author saw.
. "$(dirname "$0")/../common.sh"
is_newest="NOT EXISTS (SELECT 1 FROM comments later WHERE later.issue = c.issue AND later.id > c.id)"
conditions=("is_pinned" "$is_newest")
changes=("UPDATE comments SET is_pinned = NOT is_pinned" "UPDATE comments SET issue = 2 WHERE id = 2")
writes=("UPDATE excerpts SET mark = 1 WHERE issue = 1" "INSERT INTO marks VALUES (1, 1)")
for name in {0,1}{0,1}; do
  create_database "CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER, body TEXT, is_pinned INTEGER)" \
    "INSERT INTO comments VALUES (1, 1, 'equal', 0), (2, 1, 'equal', 1)" "a$name" "b$name"
  commit_sql "b$name" "${changes[${name:0:1}]}"
  publish_migration "a$name" "CREATE TABLE excerpts (issue INTEGER PRIMARY KEY, body TEXT, mark INTEGER);
    CREATE TABLE marks (id INTEGER PRIMARY KEY, excerpt INTEGER REFERENCES excerpts);
    INSERT INTO excerpts SELECT issue, body, 0 FROM comments c WHERE ${conditions[${name:0:1}]}"
  run_command "b$name" migrate
  commit_sql "b$name" "${writes[${name:1}]}"
  expected="ok: 1"
  if [ -z "${CONTROL:-}" ]; then
    run_command "a$name" remote retire-version 1 --force
    [ "$(get_outcome "b$name" sync)" = schema_version ] || fail_setup "the first sync did not report the undeliverable commit"
    expected="conflict: 0"
  fi
  query="SELECT sum(mark) + (SELECT count(*) FROM marks) FROM excerpts"
  assert_one_of "$(get_outcome "b$name" sync): $(query_remote "$query" "$cluster_url/a$name")" "$expected"
  # After the other side has won, the write can be repeated.
  [ -z "${CONTROL:-}" ] || continue
  run_command "b$name" sync --on-conflict theirs
  push_sql "b$name" "${writes[${name:1}]}"
  assert_one_of "$(query_remote "$query" "$cluster_url/a$name")" 1
done
