#!/usr/bin/env bash
# The initial value of a counter counts once if its insert is recovered last, also across a migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, total INTEGER MERGE SUM);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
push_sql a "INSERT INTO t VALUES (1, 3)"
[ -n "${CONTROL:-}" ] || publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "UPDATE t SET total = total + 200"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET total = total + 300"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

for step in b:ours c:ours a:theirs; do
  clone=${step%:*}
  try_command $clone push --recover --upgrade || { run_command $clone resolve --${step#*:}; run_command $clone push --upgrade; }
done
assert_one_of "$(query_remote "SELECT total FROM t")" 503
