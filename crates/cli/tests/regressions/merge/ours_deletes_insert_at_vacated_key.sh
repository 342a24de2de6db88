#!/usr/bin/env bash
# `ours` lists the other side's insert of our key as discarded, if we have since changed the key of our row.
# CONTROL=1 inserts our row under another key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO issues VALUES (1, 'theirs')"
commit_sql b "INSERT INTO issues VALUES (1${CONTROL:-}, 'ours')"
commit_sql b "UPDATE issues SET id = 2"
require_discards b "$([ -n "${CONTROL:-}" ] || echo "issues 1")" sync --on-conflict ours
[ -n "${CONTROL:-}" ] || push_sql b "INSERT INTO issues VALUES (1, 'theirs')"
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,theirs;2,ours"
