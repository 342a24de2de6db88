#!/usr/bin/env bash
# operations.md: `resolve --ours` supplies the rows that a recovered commit needs and that are still lost.
# The older part updated the parent's key, and a lost commit then inserted the child. The check of 842b9955 (resolution/identities.rs)
# takes the parent for another row, and refuses both sides. CONTROL=1 leaves out the key update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE parents (id INTEGER PRIMARY KEY); CREATE TABLE padding (id INTEGER PRIMARY KEY);
  CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parents ON UPDATE CASCADE, name TEXT)" \
  "INSERT INTO parents VALUES (1)" a b
run_command . backup "$cluster_url/a" backup
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE parents SET id = 2"
sync_clones b
push_sql b "INSERT INTO children SELECT 1, id, 'old' FROM parents"
start_serve b
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE children SET name = 'new'"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
try_command c push --recover || { for attempt in 1 2 3; do try_command c resolve --ours; done; try_command c push; }
assert_one_of "$(query_remote "SELECT name FROM children")" new
