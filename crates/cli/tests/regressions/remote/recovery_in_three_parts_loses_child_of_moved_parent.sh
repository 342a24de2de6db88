#!/usr/bin/env bash
# Promise: a recovery loses no confirmed row. In the order newest, oldest, middle, a child disappears if the middle part
# changed its parent's key before a migration and the newest part added another child.
# The cause was not determined.
# CONTROL=1 recovers from the oldest to the newest.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT UNIQUE, total INTEGER MERGE SUM);
  CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1, 'first', 10); INSERT INTO children VALUES (1, 1)" a
run_command . backup "$cluster_url/a" backup
push_sql a "INSERT INTO children VALUES (2, 1)"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "UPDATE t SET id = 2"
cp -r a.migrations b.migrations
publish_migration b "ALTER TABLE t ADD COLUMN note TEXT"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "INSERT INTO children VALUES (3, 2)"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

steps="c:ours a:theirs b:theirs"
[ -z "${CONTROL:-}" ] || steps="a:ours b:ours c:ours"
for step in $steps; do
  clone=${step%:*}
  [ -n "${CONTROL:-}" ] || [ $clone != a ] || try_command a push --recover || try_command a migrate
  try_command $clone push --recover --upgrade && continue
  for attempt in {1..6}; do try_command $clone resolve --${step#*:}; done
  run_command $clone push --upgrade
done
assert_one_of "$(query_remote "SELECT id, parent_id FROM children")" "1,2;2,2;3,2"
