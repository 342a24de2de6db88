#!/usr/bin/env bash
# A late row that ON DUPLICATE COLLAPSE drops is listed, also if `sql --push` pushes its commit.
# CONTROL=1 syncs first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (id INTEGER PRIMARY KEY, name TEXT, note TEXT); CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" \
  "INSERT INTO issues (id) VALUES (1)" a b
commit_sql b "INSERT INTO labels VALUES (2, 'bug', 'note of b')"
publish_migration a "ALTER TABLE labels REKEY id FROM (name) ON DUPLICATE COLLAPSE"
"$binary" -C b migrate &>output || fail_setup "migrate failed: $(<output)"
run_command . clone "$cluster_url/a" c --schema-version 1
commit_sql c "INSERT INTO labels VALUES (1, 'bug', '')"
run_command c sync --migrate
[ -z "${CONTROL:-}" ] || "$binary" -C b sync &>>output
"$binary" -C b sql "UPDATE issues SET owner = 'b' WHERE owner IS NULL" --commit take --push &>>output
"$binary" -C b sync &>>output
cat output
[ "$(query_remote "SELECT count(*) FROM labels WHERE note = 'note of b'")" = 0 ] || fail_setup "the row of clone b was not dropped"
assert_one_of "$(grep -c 'labels (id = 2)' output) listed" "1 listed"
