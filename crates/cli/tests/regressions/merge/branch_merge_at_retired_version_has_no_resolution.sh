#!/usr/bin/env bash
# Two local branches update one cell at a version that is then retired by force. Their merge reports the undeliverable commits, or
# its `cell` conflict can be resolved.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'one')" a b
run_command b switch -c topic
commit_sql b "UPDATE issues SET title = 'topic'"
run_command b switch main
commit_sql b "UPDATE issues SET title = 'main'"
publish_migration a "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1 --force

outcome=$(get_outcome b merge topic)
[ "$outcome" != conflict ] || outcome=$(get_outcome b resolve --ours)
[ "$outcome" != conflict ] || outcome=$(get_outcome b resolve --theirs)
assert_one_of "$outcome" ok schema_version
