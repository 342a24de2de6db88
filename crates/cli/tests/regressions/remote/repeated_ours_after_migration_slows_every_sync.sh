#!/usr/bin/env bash
# Two clones take turns writing one cell and syncing with `--on-conflict ours`, also across a migration. Once the writes from before
# it are long superseded, a resolution discards none of them, so it is no late commit and the leader can make it.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (1, 0)" a clone0 clone1
overrule_in_turn() {
  local index
  for ((index = $1; index <= $2; index++)); do
    run_command clone$((index % 2)) sql "UPDATE t SET value = $index" --commit edit --sync --on-conflict ours
  done
}

overrule_in_turn 1 4
[ -n "${CONTROL:-}" ] || for index in 5 6; do commit_sql clone$((index % 2)) "UPDATE t SET value = $index"; done
run_command a pull
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
for clone in clone0 clone1; do try_command $clone migrate || run_command $clone resolve --ours; done
overrule_in_turn 7 40
conflict_count=$(read_metric 'pushes_total{verdict="conflict"}')
overrule_in_turn 41 50
assert_one_of "$(query_remote "SELECT value FROM t")" 50
assert_one_of "$(($(read_metric 'pushes_total{verdict="conflict"}') - conflict_count)) refused pushes" "0 refused pushes"
