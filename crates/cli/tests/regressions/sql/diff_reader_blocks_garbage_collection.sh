#!/usr/bin/env bash
# A query of anabranch_diff whose reader has paused delays no garbage collection, as a query of a table does not.
. "$(dirname "$0")/../common.sh"
require_idle_machine
query="SELECT * FROM anabranch_diff('events', 'HEAD~1', 'HEAD')"
[ "${CONTROL:-0}" != 1 ] || query="SELECT * FROM events"
create_local_database "CREATE TABLE events (id INTEGER PRIMARY KEY, payload TEXT)" \
  "$(render_series 9000) INSERT INTO events SELECT i, printf('%0120d', i) FROM series"
commit_sql a "UPDATE events SET payload = payload || 'x'"
mkfifo rows
"$binary" -C a sql "$query" --format csv >rows &
exec 3<rows
read -r header <&3 || fail_setup "the query printed no header"
timeout 20 "$binary" -C a gc
assert_one_of "gc exit status $?" "gc exit status 0"
