#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, each insert is one row, unless a choice lists it as discarded. Here a renumbering across two schema versions
# meets the choice for another ordinal. CONTROL=1 leaves out the migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id UUID, kind TEXT, tag TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "" a b
insert="INSERT INTO events (kind) VALUES ('x')"
commit_sql a "$insert"
commit_sql a "$insert"
push_sql a "DELETE FROM events WHERE id = (SELECT min(id) FROM events)"
[ -n "${CONTROL:-}" ] || publish_migration a "CREATE TABLE labels (name TEXT)"
commit_sql a "UPDATE events SET tag = 'a'"
push_sql a "$insert"
commit_sql b "$insert"
commit_sql b "$insert"
commit_sql b "UPDATE events SET tag = 'b' WHERE id = (SELECT max(id) FROM events)"
run_command b migrate
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the edited rows do not conflict"
for _ in 1 2 3 4; do report=$("$binary" -C b resolve --ours --json) && [ "$(jq .conflict_count <<<"$report")" != 0 ] || break; done
sync_clones b
discarded_count=$(jq '[.discarded_writes[] | select(.column == null)] | length' <<<"$report")
assert_one_of "$(query_remote "SELECT count(*) + $discarded_count FROM events")" 4
