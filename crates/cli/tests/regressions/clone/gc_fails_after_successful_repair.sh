#!/usr/bin/env bash
# After `verify --repair` has restored a damaged shared store, `gc` succeeds, also if the clone had migrated with an unpushed commit.
# Promise: clones.md, "Commands fail with `missing` or `corrupt` until `verify --repair` has downloaded the data".
# Cause: the migration copied the unpushed rows into the shared store. The repair leaves that damaged copy, because the private store
# has an intact one. The collector takes the state file's references as roots (lease/collection.rs, read_visible_roots), and
# mark_reachable fails on the damaged copy. Its hint is `verify --repair`, which finds nothing, so no clone can collect the store.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE TABLE c (id INTEGER PRIMARY KEY, v TEXT)" \
  "$(render_series 12000) INSERT INTO t SELECT i, hex(randomblob(20)) FROM series" p
run_command . clone "$cluster_url/p" a --store store
run_command . clone "$cluster_url/p" b --store store
commit_sql a "INSERT INTO c SELECT id, lower(v) FROM t WHERE id <= 3000"
cp -r p.migrations a.migrations
[ -n "${CONTROL:-}" ] || apply_migration a "CREATE INDEX t_v ON t (v)"
truncate -s 50000 store/segments/*
run_command a verify --repair
run_command b verify --repair
commit_sql a "DELETE FROM t WHERE id = 5"
assert_one_of "$(get_outcome a gc) $(get_outcome a verify --repair) $(get_outcome a gc) $(get_outcome b gc)" "ok ok ok ok"
