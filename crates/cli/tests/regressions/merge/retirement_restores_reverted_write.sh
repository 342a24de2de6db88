#!/usr/bin/env bash
# A commit has writes of versions 1 and 2, because it includes changes that were uncommitted during the migration. It is reverted,
# and version 1 is then retired by force. The reverted update of version 2 does not reach the remote.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, score INTEGER)" \
  "INSERT INTO issues VALUES (1, 'one', 1), (2, 'two', 2)" a b
run_command b sql "UPDATE issues SET score = 5 WHERE id = 2" ${CONTROL:+--commit edit}
publish_migration a "UPDATE issues SET score = score + 1"
run_command b migrate
commit_sql b "UPDATE issues SET title = 'mistake' WHERE id = 1"
run_command b revert HEAD
run_command a remote retire-version 1 --force

[ "$(get_outcome b sync)" = schema_version ] || fail_setup "sync did not report an undeliverable commit"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT title FROM issues WHERE id = 1")" "ok: one"
