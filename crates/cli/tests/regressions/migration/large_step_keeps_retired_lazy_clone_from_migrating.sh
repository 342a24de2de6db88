#!/usr/bin/env bash
# A lazy clone without work, which has pulled every commit, leaves a retired version by following the hints of its errors.
# Promise (lazy-clones#limits): `migrate` takes the remote's result; `fetch --complete` cures `limit`.
# CONTROL=1 omits the retirement.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" \
  "$(render_series 100001) INSERT INTO t SELECT i, 'v' FROM series" a
run_command . clone "$cluster_url/a" b --lazy --ephemeral
publish_migration a "UPDATE t SET v = v || 'x'; INSERT INTO notes SELECT * FROM t WHERE id = 500; UPDATE t SET v = v || 'y'"
[ -n "${CONTROL:-}" ] || run_command a remote retire-version 1
try_command b sync --migrate || try_command b fetch --complete
assert_one_of "$(get_outcome b sync --migrate): $(query_rows b "SELECT * FROM notes")" "ok: 500,vx"
