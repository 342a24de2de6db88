#!/usr/bin/env bash
# After a retirement, `migrate` refuses a local statement if a later step changes its input and the lazy clone has missed a commit.
# Promise: a lazy clone gives the answers of a full clone that has pulled the same commits, or an error.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
index=0 results=
for statement in "INSERT INTO t VALUES (2, 'later')" "UPDATE t SET v = 'later'" "DELETE FROM t"; do
  index=$((index + 1))
  create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT)" \
    "INSERT INTO t VALUES (1, 'old')" "a$index"
  run_command . clone "$cluster_url/a$index" "stale$index" --ephemeral --lazy
  push_sql "a$index" "UPDATE t SET v = 'new'"
  run_command . clone "$cluster_url/a$index" "current$index" --ephemeral --lazy
  publish_migration "a$index" "INSERT INTO notes SELECT id, v FROM t; $statement"
  run_command "a$index" remote retire-version 1
  for clone in "stale$index" "current$index"; do
    results+="[$(get_outcome "$clone" sync --migrate): $(query_rows "$clone" "SELECT * FROM notes")]"
  done
done
expected="[schema_version: ][ok: 1,new]"
assert_one_of "$results" "$expected$expected$expected"
