#!/usr/bin/env bash
# After another clone's ours has replaced our pushed insert with a different row, our next child of it does not refer to that row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE comments (id TEXT PRIMARY KEY, issue INTEGER REFERENCES issues)" "" a b
push_sql a "INSERT INTO issues VALUES (3, 'Login fails')"
commit_sql a "INSERT INTO comments VALUES ('on-login', 3)"
[ -z "${CONTROL:-}" ] || sync_clones a
commit_sql b "INSERT INTO issues VALUES (3, 'Add dark mode')"
get_outcome b sync --on-conflict ours >/dev/null
get_outcome a sync >/dev/null
assert_one_of "$(query_remote "SELECT comments.id, title FROM comments JOIN issues ON issue = issues.id")" "" "on-login,Login fails"
