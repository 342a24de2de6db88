#!/usr/bin/env bash
# Uncommitted changes can be committed and pushed after a pull and a garbage collection, at the latest after `verify --repair`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB); CREATE TABLE notes (id INTEGER PRIMARY KEY)" "INSERT INTO files VALUES (1, x'00')" publisher
# CONTROL=1 runs no daemon, so the pull leaves no tail.
[ -z "${CONTROL:-}" ] || export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/publisher" a --store store
for id in {2..6}; do
  references=$(cat store/references/* | cksum)
  has_advanced() { [ "$(cat store/references/* | cksum)" != "$references" ]; }
  push_sql publisher "INSERT INTO files VALUES ($id, randomblob(1000000))"
  [ -n "${CONTROL:-}" ] || wait_until 30 has_advanced || fail_setup "the daemon does not advance the mirror"
done
sync_clones a
run_command a sql "DELETE FROM files WHERE id > 1; INSERT INTO notes VALUES (1)"
# The daemon compacts within two minutes. These commands do that at once.
run_command a daemon stop
run_command a gc
run_command a pull
run_command a gc
try_command a verify --repair
assert_one_of "$(get_outcome a commit -m edit) $(get_outcome a sync): $(query_remote "SELECT count(*) FROM files, notes" "$cluster_url/publisher")" "ok ok: 1"
