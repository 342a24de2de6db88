#!/usr/bin/env bash
# Two clones take turns writing one cell and syncing with `--on-conflict ours`, also across a migration that derives a column from it.
# Each winner keeps the value that it had in that column, however long the dispute lasts.
# CONTROL=1 ends the dispute after a few turns.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (1, 0)" a clone0 clone1
overrule() {
  run_command clone$(($1 % 2)) sql "UPDATE t SET value = $1" --commit edit --sync --on-conflict ours
}

for index in 1 2 3 4; do overrule $index; done
for index in 5 6; do commit_sql clone$((index % 2)) "UPDATE t SET value = $index"; done
run_command a pull
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT; UPDATE t SET note = 'n' || value"
for clone in clone0 clone1; do try_command $clone migrate || run_command $clone resolve --ours; done
last_index=30; [ -z "${CONTROL:-}" ] || last_index=12
for ((index = 7; index <= last_index; index++)); do
  overrule $index
  assert_one_of "$(query_remote "SELECT value, note FROM t")" "$index,n$((6 - index % 2))"
done
