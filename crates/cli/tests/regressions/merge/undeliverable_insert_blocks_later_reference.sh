#!/usr/bin/env bash
# A clone that is newer than the remote learns that its insert of one issue is undeliverable. It then adds a child to another
# issue, whose key that insert cannot have affected. The child is delivered without a conflict.
# Cause: the reference has no origins, because its author's branch had retired the older version, and the author still had the insert.
# RetiredSources::may_differ then takes every omitted write to the parent table for a possible source of the parent's key.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id TEXT REFERENCES issues (id))" "INSERT INTO issues VALUES ('a', 'one')" a b
commit_sql b "INSERT INTO issues VALUES ('b', 'two')"
publish_migration a "ALTER TABLE issues REKEY id ON DUPLICATE KEEP"
run_command a remote retire-version 1 --force
run_command b migrate
write_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
[ -n "${CONTROL:-}" ] || run_command b migrate --from a.migrations
[ "$(get_outcome b push --upgrade --stage)" = schema_version ] || fail_setup "push did not report the undeliverable commit"

commit_sql b "INSERT INTO comments SELECT 1, id FROM issues WHERE title = 'one'"
assert_one_of "$(get_outcome b push --upgrade): $(query_remote "SELECT id FROM comments")" "ok: 1"
