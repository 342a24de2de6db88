#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, a row that `resolve --sql` inserts and an equal concurrent one each keep their own child.
# Cause: the commit that separates two equal rows does not move children. CONTROL=1 inserts different rows.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
  CREATE TABLE notes (id TEXT PRIMARY KEY, event_id UUID REFERENCES events (id))" "INSERT INTO issues VALUES (1, 'old')" a b
format_inserts() { echo "INSERT INTO events (kind) VALUES ('edited${CONTROL:+ by $1}'); INSERT INTO notes SELECT '$1', id FROM events"; }
push_sql a "UPDATE issues SET title = 'first'"
commit_sql b "UPDATE issues SET title = 'second'"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
run_command b resolve --sql "UPDATE issues SET title = 'both'; $(format_inserts b)"
sync_clones b
commit_sql a "$(format_inserts a)"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT count(*), count(DISTINCT event_id) FROM notes")" "ok: 2,2" "conflict: 1,1"
