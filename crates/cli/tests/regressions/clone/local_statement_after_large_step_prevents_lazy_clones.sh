#!/usr/bin/env bash
# `clone --lazy` succeeds after a published migration that rewrites a large table and copies one of its rows into a local table.
# Promise: a lazy clone takes the remote's result of a migration, and `clone` only warns if a local statement fails.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" \
  "$(render_series $([ -n "${CONTROL:-}" ] && echo 1000 || echo 100001)) INSERT INTO t SELECT i, 'v' FROM series" a
export ANABRANCH_DAEMON=off
publish_migration a "UPDATE t SET v = v || 'x'; INSERT INTO notes SELECT id, v FROM t WHERE id = 500"
assert_one_of "$(get_outcome . clone "$cluster_url/a" b --lazy): $(query_rows b "SELECT * FROM notes")" "ok: 500,vx"
