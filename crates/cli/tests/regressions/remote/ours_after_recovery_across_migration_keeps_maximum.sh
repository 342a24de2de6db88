#!/usr/bin/env bash
# The newest part of a lost history wins with its value of a MERGE MAX cell, also across a migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, priority INTEGER MERGE MAX);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 'zero', 9)" a
run_command . backup "$cluster_url/a" backup
push_sql a "UPDATE t SET name = 'first', priority = 8"
[ -n "${CONTROL:-}" ] || publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "INSERT INTO padding VALUES (0)"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET name = 'third', priority = 7"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

for step in a:ours c:ours b:theirs; do
  clone=${step%:*}
  try_command $clone push --recover --upgrade || { run_command $clone resolve --${step#*:}; run_command $clone push --upgrade; }
done
assert_one_of "$(query_remote "SELECT name, priority FROM t")" third,7
