#!/usr/bin/env bash
# `resolve --sql` that deletes one of two rows with a duplicate UNIQUE value does not cascade to the other row's child,
# also if it has updated that child's primary key. CONTROL=1 leaves that update out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login) ON DELETE CASCADE)" "" a b
push_sql a "INSERT INTO users VALUES (3, 'sam'); INSERT INTO grants VALUES (3, 'sam')"
commit_sql b "INSERT INTO users VALUES (4, 'sam')"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
update="UPDATE grants SET id = 13;"; [ -z "${CONTROL:-}" ] || update=
try_command b resolve --sql "$update DELETE FROM users WHERE id = 4"
run_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT count(*) FROM grants")" 1
