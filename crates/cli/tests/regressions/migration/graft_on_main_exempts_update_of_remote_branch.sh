#!/usr/bin/env bash
# An undeliverable commit made the migration select another row for a key. A remote branch has that commit and an update of the copy,
# and main has received its graft from a clone. The update conflicts on main.
. "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER, body TEXT); CREATE TABLE notes (id INTEGER PRIMARY KEY)" \
  "INSERT INTO comments VALUES (1, 1, 'first'), (2, 1, 'second')" a b
commit_sql b "UPDATE comments SET issue = 2 WHERE id = 2"
publish_migration a "CREATE TABLE newest (issue INTEGER PRIMARY KEY, body TEXT, is_read INTEGER);
  INSERT INTO newest SELECT issue, body, 0 FROM comments c
  WHERE NOT EXISTS (SELECT 1 FROM comments later WHERE later.issue = c.issue AND later.id > c.id)"
run_command b migrate
run_command b switch -c task
run_command b push --upgrade
push_sql b "UPDATE newest SET is_read = 1 WHERE body = 'first'"
run_command b switch main
commit_sql b "INSERT INTO notes VALUES (1)"
run_command a remote retire-version 1 --force
assert_one_of "$(get_outcome b sync)" schema_version
sync_clones b a
assert_one_of "$(query_remote "SELECT id FROM notes")" 1
outcome=$(get_outcome a merge origin/task)
[ "$outcome" != schema_version ] || outcome=$(get_outcome a merge origin/task)
[ "$outcome" != ok ] || outcome=$(get_outcome a sync)
assert_one_of "$outcome: $(query_remote "SELECT body FROM newest WHERE is_read")" "conflict: "
