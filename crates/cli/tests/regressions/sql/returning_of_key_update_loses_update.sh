#!/usr/bin/env bash
# A cell that the RETURNING of a key update has read counts as read: two increments conflict or both count.
. "$(dirname "$0")/../common.sh"
read_sql="UPDATE jobs SET queue = 'running' WHERE queue = 'ready' AND id = 1 RETURNING attempts + 1 AS next_value"
[ -z "${CONTROL:-}" ] || read_sql="UPDATE jobs SET queue = 'running' WHERE queue = 'ready' AND id = 1; SELECT attempts + 1 AS next_value FROM jobs WHERE id = 1"
create_database "CREATE TABLE jobs (queue TEXT, id INTEGER, attempts INTEGER, PRIMARY KEY (queue, id))" \
  "INSERT INTO jobs VALUES ('ready', 1, 0)" a b
for clone in a b; do
  start_serve $clone
  psql -qX -v ON_ERROR_STOP=1 >/dev/null <<SQL || fail_setup "the transaction of clone $clone failed"
BEGIN;
$read_sql \\gset
UPDATE jobs SET attempts = :next_value WHERE queue = 'running' AND id = 1;
SELECT anabranch_commit('start the job');
COMMIT;
SQL
done
sync_clones a
assert_one_of "$(get_outcome b sync): attempts=$(query_remote "SELECT attempts FROM jobs")" "conflict: attempts=1" "ok: attempts=2"
