#!/usr/bin/env bash
# A child stays deleted if the reinsert of its parent is recovered last, also across a migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES t ON DELETE CASCADE);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 'first'); INSERT INTO children VALUES (1, 1)" a
run_command . backup "$cluster_url/a" backup
push_sql a "DELETE FROM t"
[ -n "${CONTROL:-}" ] || publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "INSERT INTO t (id, name) VALUES (1, 'second')"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET name = 'third'"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

for step in c:ours a:theirs b:theirs; do
  clone=${step%:*}
  try_command $clone push --recover --upgrade || { run_command $clone resolve --${step#*:}; run_command $clone push --upgrade; }
done
assert_one_of "$(query_remote "SELECT name, (SELECT count(*) FROM children) FROM t")" third,0
