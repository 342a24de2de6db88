#!/usr/bin/env bash
# A clone updates a row at version 1 and deletes it at version 2. After a forced retirement of version 1, the delete is delivered,
# at the latest with `resolve --ours`. No other clone has written the row.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'one'), (2, 'two')" a b
commit_sql b "UPDATE issues SET title = 'edited' WHERE id = $((${CONTROL:-0} + 1))"
publish_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
run_command b migrate
commit_sql b "DELETE FROM issues WHERE id = 1"
run_command a remote retire-version 1 --force

[ "$(get_outcome b sync)" = schema_version ] || fail_setup "sync did not report the undeliverable commit"
[ "$(get_outcome b sync)" = ok ] || try_command b resolve --ours
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT id FROM issues")" "ok: 2"
