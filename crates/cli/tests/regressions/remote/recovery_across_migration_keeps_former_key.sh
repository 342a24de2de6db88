#!/usr/bin/env bash
# A row does not stay under its former key if the key update is recovered last, also with a migration after that update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT UNIQUE, total INTEGER MERGE SUM);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 'first', 10)" a
run_command . backup "$cluster_url/a" backup
push_sql a "UPDATE t SET name = 'second'"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "UPDATE t SET id = 2"
cp -r a.migrations b.migrations
[ -n "${CONTROL:-}" ] || publish_migration b "ALTER TABLE t ADD COLUMN note TEXT"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET total = total + 300"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

for step in c:ours a:theirs b:theirs; do
  clone=${step%:*}
  [ $clone != a ] || try_command a push --recover || try_command a migrate
  try_command $clone push --recover --upgrade && continue
  run_command $clone resolve --${step#*:}
  # The first choice can uncover another conflict.
  try_command $clone resolve --${step#*:}
  run_command $clone push --upgrade
done
assert_one_of "$(query_remote "SELECT id, name, total FROM t")" 2,second,310
