#!/usr/bin/env bash
# After a forced retirement, an update conflicts if an undeliverable commit had put its row under a key that another row has on the remote.
# `theirs` discards it. An update merges if that commit had only changed other cells of the row.
. "$(dirname "$0")/../common.sh"
index=0
# assert_update EXPECTED_OUTCOME EXPECTED_FLAGS REMOTE_SQL UNDELIVERABLE_SQL...
assert_update() {
  local first=first$((++index)) second=second$index sql
  create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, flag TEXT)" \
    "$(render_series "$row_count") INSERT INTO t (id, name) SELECT i, 'row ' || i FROM series" $first $second
  [ -z "$3" ] || push_sql $first "$3"
  publish_migration $first "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"
  run_command $first remote retire-version 1 --force
  for sql in "${@:4}"; do commit_sql $second "$sql"; done
  run_command $second migrate
  commit_sql $second "UPDATE t SET flag = name WHERE id = (SELECT min(id) FROM t)"
  assert_one_of "$(get_outcome $second sync)" schema_version
  assert_one_of "$(get_outcome $second sync)" "$1"
  run_command $second sync --on-conflict theirs
  assert_one_of "$(query_remote "SELECT name, flag FROM t WHERE flag IS NOT NULL" "$cluster_url/$first")" "$2"
}
row_count=2
assert_update conflict "" "" "DELETE FROM t WHERE id = 1; INSERT INTO t (id, name) VALUES (1, 'new')"
assert_update conflict "" "" "DELETE FROM t WHERE id = 1" "INSERT INTO t (id, name) VALUES (1, 'new')"
assert_update conflict "" "INSERT INTO t (id, name) VALUES (0, 'other')" "INSERT INTO t (id, name) VALUES (0, 'new')"
assert_update ok "new,new" "INSERT INTO t (id, name) VALUES (0, 'new')" "INSERT INTO t (id, name) VALUES (0, 'new')"
assert_update ok "row 1,renamed" "" "UPDATE t SET name = 'renamed' WHERE id = 1"
row_count=12000
assert_update conflict "" "" "UPDATE t SET id = 12001 - id"
