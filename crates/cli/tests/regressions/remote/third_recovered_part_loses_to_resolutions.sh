#!/usr/bin/env bash
# The newest part of a lost history gives its rows, also if it is recovered after the middle part and the oldest.
# The control starts with the oldest clone.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, owner TEXT, priority INTEGER MERGE MAX);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (2, 'deleted', 'a', 0)" a
run_command . backup "$cluster_url/a" backup
push_sql a "DELETE FROM t"
push_sql a "INSERT INTO t VALUES (1, 'first', 'a', 0), (2, 'second', 'a', 0)"
for index in {1..260}; do push_sql a "INSERT INTO padding VALUES ($index)"; done
run_command . clone "$cluster_url/a" b
push_sql b "UPDATE t SET priority = 8 WHERE id = 1; UPDATE t SET owner = 'b' WHERE id = 2"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET priority = 4 WHERE id = 1; UPDATE t SET owner = 'c' WHERE id = 2"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
for step in $([ -n "${CONTROL:-}" ] && echo a:theirs b:ours || echo b:ours a:theirs) c:ours; do
  clone=${step%:*}
  try_command $clone push --recover || { run_command $clone resolve --${step#*:}; run_command $clone push --recover; }
done
assert_one_of "$(query_remote "SELECT * FROM t")" "1,first,a,4;2,second,c,0"
