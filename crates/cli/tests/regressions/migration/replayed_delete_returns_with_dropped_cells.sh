#!/usr/bin/env bash
# If a delete that `migrate abort` has replayed loses or is reverted, its row returns with the cells that the migration had dropped or computed.
. "$(dirname "$0")/../common.sh"
index=0
for migration in "ALTER TABLE t DROP COLUMN a" "UPDATE t SET a = upper(a)"; do
  for undo in choice revert; do
    first=first$((++index)) second=second$index
    create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT)" "INSERT INTO t VALUES (1, 'kept', 'old')" $first $second
    cp -r $first.migrations $second.migrations
    apply_migration $second "$migration"
    commit_sql $second "DELETE FROM t"
    run_command $second migrate abort
    if [ $undo = choice ]; then
      push_sql $first "UPDATE t SET b = 'new'"
      run_command $second pull --on-conflict theirs
      expected=1,kept,new
    else
      sync_clones $second $first
      run_command $second revert HEAD
      expected=1,kept,old
    fi
    assert_one_of "$(query_rows $second "SELECT * FROM t")" $expected
    sync_clones $second $first
    assert_one_of "$(query_rows $first "SELECT * FROM t") $(query_remote "SELECT * FROM t" "$cluster_url/$first")" "$expected $expected"
  done
done
