#!/usr/bin/env bash
# The author of a rekey has no commit of its own. It merges origin/main, which has an update from before the upgrade and a late key
# change of another row. The remote has accepted both, so the merge has no conflict.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT MERGE LATEST, tag TEXT UNIQUE);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id TEXT NOT NULL REFERENCES issues (id) ON DELETE CASCADE ON UPDATE CASCADE)" "" a b c
push_sql c "INSERT INTO issues VALUES ('r9', 'one', 't9'); INSERT INTO comments VALUES (1, 'r9')"
push_sql b "INSERT INTO issues VALUES ('r1', 'two', 't1')"
sync_clones a
push_sql b "UPDATE issues SET title = 'edited' WHERE id = 'r1'"
[ -z "${CONTROL:-}" ] || sync_clones a
commit_sql c "UPDATE issues SET id = 'k2' WHERE id = 'r9'"
publish_migration a "ALTER TABLE issues REKEY id ON DUPLICATE KEEP"
run_command c migrate
run_command c push

run_command a fetch
assert_one_of "$(get_outcome a merge origin/main): $(query_rows a "SELECT title FROM issues ORDER BY title")" "ok: edited;one"
