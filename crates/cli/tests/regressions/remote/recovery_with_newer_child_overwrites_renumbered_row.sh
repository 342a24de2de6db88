#!/usr/bin/env bash
# A recovery keeps a lost renumbering and the parent of each child, or refuses `theirs`, if a child of the reused key was inserted after the restore.
# CONTROL=1 leaves out that child.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 'first'), (2, 'second')" a
run_command . backup "$cluster_url/a" backup
push_sql a "UPDATE t SET id = 3 WHERE id = 1"
push_sql a "UPDATE t SET id = 1 WHERE id = 2"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "INSERT INTO children VALUES (1, 1)"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

# recover_clone CLONE SIDE
recover_clone() {
  local attempt
  try_command $1 push --recover && return
  for attempt in 1 2 3; do try_command $1 conflicts; try_command $1 resolve --$2; try_command $1 push && return; done
  fail_setup "clone $1 cannot push after resolve --$2"
}
recover_clone b ours
run_command . clone "$cluster_url/a" c
[ -n "${CONTROL:-}" ] || push_sql c "INSERT INTO children VALUES (2, 1)"
try_command a push --recover || try_command a resolve --theirs ||
  run_command a resolve --sql "UPDATE children SET parent_id = iif(id = 1, 1, 3)"
run_command a push
expected="1,second,1;3,first,2"; [ -z "${CONTROL:-}" ] || expected="1,second,1;3,first,"
assert_one_of "$(query_remote "SELECT t.id, name, children.id FROM t LEFT JOIN children ON parent_id = t.id ORDER BY 1")" "$expected"
