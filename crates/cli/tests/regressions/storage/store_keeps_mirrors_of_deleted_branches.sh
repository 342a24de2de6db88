#!/usr/bin/env bash
# `gc` frees the rows of remote branches that are deleted, and whose clones are deleted too.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB)" "INSERT INTO t VALUES (0, randomblob(1000000))" publisher
run_command . clone "$cluster_url/publisher" a --store store
for index in {1..8}; do
  run_command . clone "$cluster_url/publisher" task --store store
  run_command task switch -c "task$index"
  commit_sql task "INSERT INTO t VALUES ($index, randomblob(1000000))"
  # CONTROL=1 does not publish the branch.
  [ -n "${CONTROL:-}" ] || { sync_clones task; run_command publisher remote delete-branch "task$index"; }
  rm -rf task
done
sync_clones a
run_command a daemon stop
run_command a gc --lease-timeout 0s
run_in_process run_command . clone "$cluster_url/publisher" fresh --store fresh_store
assert_ratio "size of the store / size of a new store" "$(du -sk store | cut -f 1)" "$(du -sk fresh_store | cut -f 1)" 2
