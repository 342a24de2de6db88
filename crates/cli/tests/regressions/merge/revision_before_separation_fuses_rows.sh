#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, a branch that has two identical inserts has two rows, also if it starts before the commit that moves one.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP); CREATE TABLE notes (id INTEGER PRIMARY KEY)" \
  "INSERT INTO notes VALUES (1)" a b
commit_sql b "INSERT INTO events (kind) VALUES ('opened')"
push_sql a "INSERT INTO events (kind) VALUES ('opened')"
sync_clones b
# HEAD is the commit by `anabranch`, so HEAD~1 has both inserts.
revision=HEAD~1
[ -z "${CONTROL:-}" ] || revision=HEAD
outcome=$(get_outcome b switch -c task $revision)
if [ "$outcome" = ok ]; then
  push_sql b "UPDATE events SET kind = 'edited'"
  outcome=$(query_rows b "SELECT count(*) FROM events")
fi
assert_one_of "$outcome" 2 conflict usage
