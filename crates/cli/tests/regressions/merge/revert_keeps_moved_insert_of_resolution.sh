#!/usr/bin/env bash
# Promise (merging.md): a resolution of uncommitted changes is reverted with their commit, also after its row moved to another content key.
# CONTROL=1 leaves out the equal concurrent insert.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
  CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)" "INSERT INTO issues (id) VALUES (1), (2)" a b c
push_sql a "UPDATE issues SET title = 'a'"
run_command b sql "UPDATE issues SET title = 'b'"
try_command b pull
run_command b resolve --sql "UPDATE issues SET title = 'both'; INSERT INTO events (kind) VALUES ('edited')"
push_sql c "INSERT INTO events (kind) VALUES ('edited${CONTROL:+ elsewhere}')"
run_command b pull
run_command b commit -m edit
sync_clones b
run_command b revert HEAD
assert_one_of "$(query_rows b "SELECT count(*) FROM events")" 1
