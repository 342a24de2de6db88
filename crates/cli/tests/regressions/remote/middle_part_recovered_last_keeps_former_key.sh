#!/usr/bin/env bash
# A row whose key the middle part of a lost history has changed exists once, also if that part is recovered last.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT UNIQUE, priority INTEGER MERGE MAX, total INTEGER MERGE SUM);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 'first', 9, 0)" a
run_command . backup "$cluster_url/a" backup
push_sql a "UPDATE t SET name = 'renamed', priority = 8"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "UPDATE t SET id = 2"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET total = total + 100"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

try_command c push --recover || { run_command c resolve --ours; run_command c push; }
# The control recovers from the newest part to the oldest.
for clone in $([ -n "${CONTROL:-}" ] && echo b a || echo a b); do
  try_command $clone push --recover || { run_command $clone resolve --theirs; run_command $clone push; }
done
assert_one_of "$(query_remote "SELECT * FROM t")" 2,renamed,8,100
