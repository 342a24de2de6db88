#!/usr/bin/env bash
# Two increments conflict or both count, also if each clone's next commit gives the row the same new primary key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE jobs (queue TEXT, id INTEGER, attempts INTEGER, PRIMARY KEY (queue, id))" \
  "INSERT INTO jobs VALUES ('ready', 1, 0)" a b
for clone in a b; do
  run_command $clone sql "UPDATE jobs SET attempts = attempts + 1 WHERE id = 1"
  # The control has both statements in one commit.
  [ -n "${CONTROL:-}" ] || run_command $clone commit -m increment
  commit_sql $clone "UPDATE jobs SET queue = 'done' WHERE id = 1"
done
sync_clones a
assert_one_of "$(get_outcome b sync): attempts=$(query_remote "SELECT attempts FROM jobs")" "conflict: attempts=1" "ok: attempts=2"
