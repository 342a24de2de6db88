#!/usr/bin/env bash
# After a forced retirement, a migration fills the local table of a lazy clone that has missed a commit as it fills that of a full clone.
# CONTROL=1 pushes the commits before the migration.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'old')" a
run_command . clone "$cluster_url/a" full --ephemeral
run_command . clone "$cluster_url/a" lazy --ephemeral --lazy
for clone in full lazy; do
  commit_sql $clone "UPDATE t SET v = 'mine'"
  [ -z "${CONTROL:-}" ] || run_command $clone sync
done
push_sql a "INSERT INTO t VALUES (2, 'missed')"
publish_migration a "INSERT INTO notes SELECT * FROM t"
run_command a remote retire-version 1 --force
for clone in full lazy; do
  try_command $clone sync --migrate
  run_command $clone sync --migrate
done
assert_one_of "$(query_rows lazy "SELECT * FROM notes")" "$(query_rows full "SELECT * FROM notes")"
