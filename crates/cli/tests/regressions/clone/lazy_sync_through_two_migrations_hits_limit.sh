#!/usr/bin/env bash
# `sync --migrate` takes a lazy clone through two migrations, although its commit conflicts with one of 300 commits before each.
# Promise: where the `migrate` of a lazy clone fails with `limit` for unpulled commits, `sync --migrate` works.
# Cause: it pulled and resolved for only one migration.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER)" "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)" a
run_command . clone "$cluster_url/a" b $([ -n "${CONTROL:-}" ] || echo --lazy)
commit_sql b "UPDATE t SET v = -1 WHERE id < 3"
start_serve a
for id in 1 2; do
  push_sql a "UPDATE t SET v = 1 WHERE id = $id"
  write_commits 1 300 100 "UPDATE t SET v = ${id}000 + {index} WHERE id = 3"
  publish_migration a "ALTER TABLE t ADD COLUMN c$id INTEGER; UPDATE t SET c$id = id"
done
assert_one_of "$(get_outcome b sync --migrate --on-conflict ours): $(query_remote "SELECT v FROM t ORDER BY id")" "ok: -1;-1;2300"
