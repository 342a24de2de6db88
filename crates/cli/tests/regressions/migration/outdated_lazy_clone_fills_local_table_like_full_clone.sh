#!/usr/bin/env bash
# After a forced retirement, a lazy clone that has missed commits fills a local table as a full clone does, whatever its unpushed work is.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE TABLE other (id INTEGER PRIMARY KEY);
  CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'old'), (2, 'old'), (3, 'old')" a
for kind in full lazy; do
  for work in uncommitted conflicting pushed unrelated; do
    run_command . clone "$cluster_url/a" $kind-$work --ephemeral $([ $kind = full ] || echo --lazy)
  done
done
for kind in full lazy; do
  run_command $kind-uncommitted sql "DELETE FROM t WHERE id = 1"
  commit_sql $kind-conflicting "UPDATE t SET v = 'mine' WHERE id = 2"
  commit_sql $kind-unrelated "INSERT INTO other VALUES (1)"
  commit_sql $kind-pushed "UPDATE t SET v = 'pushed' WHERE id = 3"
  run_command $kind-pushed push
  commit_sql $kind-pushed "UPDATE t SET v = 'mine' WHERE id = 1"
done
push_sql a "UPDATE t SET v = 'missed' WHERE id = 2"
push_sql a "$(render_series 12000) INSERT INTO t SELECT i + 3, 'bulk' FROM series"
publish_migration a "INSERT INTO notes SELECT * FROM t"
run_command a remote retire-version 1 --force
# describe_notes CLONE
describe_notes() {
  try_command "$1" sync --migrate
  query_rows "$1" "SELECT * FROM notes WHERE id <= 4"
}
for kind in full lazy; do
  assert_one_of "$(describe_notes $kind-uncommitted)" "2,missed;3,pushed;4,bulk"
  assert_one_of "$(describe_notes $kind-conflicting)" "1,old;2,mine;3,old"
  assert_one_of "$(describe_notes $kind-pushed)" "1,mine;2,missed;3,pushed;4,bulk"
  assert_one_of "$(describe_notes $kind-unrelated)" "1,old;2,missed;3,pushed;4,bulk"
done
