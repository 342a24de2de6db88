#!/usr/bin/env bash
# A lazy clone of a retired version can still run `sync --migrate` after `fetch --complete`.
# Promise: a failed fetch leaves no partial change, and `migrate` brings a lazy clone of a retired version to a live one.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY)" \
  "$(render_series 5000) INSERT INTO t SELECT i, printf('%050d', i) FROM series" a
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" b --lazy --ephemeral
run_command b sql "INSERT INTO notes VALUES (1)"
publish_migration a "UPDATE t SET v = v || 'x'"
run_command a remote retire-version 1
[ -n "${CONTROL:-}" ] || try_command b fetch --complete
try_command b verify --repair
assert_one_of "$(get_outcome b sync --migrate): $(query_rows b "SELECT count(v), (SELECT id FROM notes) FROM t")" "ok: 5000,1"
