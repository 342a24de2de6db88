#!/usr/bin/env bash
# A row does not stay under its former key if three parts are recovered from the newest to the oldest, and its table has no MERGE rule.
# CONTROL=1 gives the column `total` a rule.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT UNIQUE, total INTEGER ${CONTROL:+MERGE SUM});
  CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 'first', 10); INSERT INTO children VALUES (1, 1)" a
run_command . backup "$cluster_url/a" backup
push_sql a "UPDATE t SET name = 'second', total = 9"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "UPDATE t SET id = 2"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "INSERT INTO children VALUES (2, 2)"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

for step in c:ours b:theirs a:theirs; do
  clone=${step%:*}
  try_command $clone push --recover || { run_command $clone resolve --${step#*:}; run_command $clone push; }
done
assert_one_of "$(query_remote "SELECT id, name, total FROM t")" 2,second,9
