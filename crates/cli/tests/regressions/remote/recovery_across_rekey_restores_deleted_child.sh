#!/usr/bin/env bash
# A child stays deleted if the delete of its parent is recovered after a later update, across a migration that rekeys the parent.
# CONTROL=1 recovers the oldest clone first.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id TEXT PRIMARY KEY, code TEXT, name TEXT); CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id TEXT REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);
  CREATE TABLE padding (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES ('1', 'x', 'first'); INSERT INTO children VALUES (1, '1')" a
run_command . backup "$cluster_url/a" backup
push_sql a "DELETE FROM t"
publish_migration a "ALTER TABLE t REKEY id FROM (code)"
start_serve a
write_commits 1 260 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" b
push_sql b "INSERT INTO t (code, name) VALUES ('x', 'second')"
start_serve b
write_commits 261 520 1 "INSERT INTO padding VALUES ({index})"
run_command . clone "$cluster_url/a" c
push_sql c "UPDATE t SET name = 'third'"
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"

clones="c a b"; [ -z "${CONTROL:-}" ] || clones="a b c"
for clone in $clones; do
  try_command $clone push --recover --upgrade && continue
  side=theirs; [ $clone != c ] || side=ours
  try_command $clone resolve --$side || { run_command $clone resolve --ours; is_refused=1; }
  run_command $clone push --upgrade
done
# The refusal says to repeat the write that `ours` has discarded.
[ -z "${is_refused:-}" ] || { run_command c sync; push_sql c "UPDATE t SET name = 'third'"; }
assert_one_of "$(query_remote "SELECT name, (SELECT count(*) FROM children) FROM t")" third,0
