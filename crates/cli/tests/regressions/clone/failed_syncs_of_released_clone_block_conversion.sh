#!/usr/bin/env bash
# A clone of 0.1.0 converts and delivers its commits, also if failed syncs have filled its state with commits in doubt.
# CONTROL=1 stops syncing after 900 commits.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
stop_nodes TERM 1
binary=$current_binary
start_cluster

binary=$released_binary
for index in {1..1030}; do
  commit_sql a "INSERT INTO t VALUES ($index)"
  [[ -n ${CONTROL:-} && $index -gt 900 ]] || "$binary" -C a sync &>/dev/null
done
binary=$current_binary
assert_one_of "$(get_outcome a status), $(get_outcome a sync): $(query_remote "SELECT count(*) FROM t")" "ok, ok: 1030"
