#!/usr/bin/env bash
# A branch from before the first push has no conflict with a table that its author filled and dropped.
# CONTROL=1 commits before the DROP TABLE.
. "$(dirname "$0")/../common.sh"
initialize_cluster 1
start_cluster
run_command . init a
run_command a sql "CREATE TABLE staging (line TEXT); INSERT INTO staging VALUES ('1'), ('2');
  CREATE TABLE issues (id INTEGER PRIMARY KEY); INSERT INTO issues SELECT line FROM staging" ${CONTROL:+--commit load}
commit_sql a "DROP TABLE staging"
run_command a branch feature
run_command a remote add origin "$cluster_url/a"
try_command a push
run_command a switch feature
assert_one_of "$(get_outcome a sync)" ok
