#!/usr/bin/env bash
# Clones and nodes of 7ea545e6 and of this release, which have one protocol version, sync with each other.
# CONTROL=1 uses only this release.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../7ea545e6/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 7ea545e6 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary
[ -z "${CONTROL:-}" ] || released_binary=$binary
binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a b
commit_sql a "INSERT INTO t VALUES (1)"

binary=$current_binary
commit_sql b "INSERT INTO t VALUES (2)"
outcomes=$(get_outcome b sync)
stop_nodes TERM 1
start_cluster
outcomes+=" $(binary=$released_binary get_outcome a sync)"
assert_one_of "$outcomes: $(binary=$released_binary query_rows a "SELECT id FROM t") $(query_remote "SELECT id FROM t")" "ok ok: 1;2 1;2"
