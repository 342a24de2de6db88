#!/usr/bin/env bash
# A clone's delete of a row becomes undeliverable, so the row returns. After the next version is retired too, a new child of that
# row is delivered without a conflict. No migration has read or changed either table.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id))" "INSERT INTO issues VALUES (1), (2)" a b
commit_sql b "DELETE FROM issues WHERE id = 1"
publish_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"
run_command a remote retire-version 1 --force
[ "$(deliver_commits b)" = schema_version ] || fail_setup "sync did not report the undeliverable commit"
sync_clones b
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 2 --force

commit_sql b "INSERT INTO comments VALUES (1, 1)"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM comments")" "ok: 1,1"
