#!/usr/bin/env bash
# If we insert a row and then change its key, `ours` keeps the different row that another clone inserted under the first key.
# If it is refused, the side that its hint names keeps both.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO issues VALUES (1, 'theirs')"
commit_sql b "INSERT INTO issues VALUES (1${CONTROL:-}, 'ours')"
commit_sql b "UPDATE issues SET id = 2"
try_command b sync --on-conflict ours || try_command b resolve --theirs
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM issues")" "ok: 1,theirs;2,ours"
