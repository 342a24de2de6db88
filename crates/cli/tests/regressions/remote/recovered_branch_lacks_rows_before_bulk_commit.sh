#!/usr/bin/env bash
# After main is recovered completely, a recovered branch has the rows that it inherited, also if one lost commit of main is a bulk commit.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE imported (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (0)" a
run_command . backup "$cluster_url/a" backup
push_sql a "INSERT INTO t VALUES (1)"
for first_id in 0 20000; do
  push_sql a "$(render_series "$([ -n "${CONTROL:-}" ] && echo 100 || echo 10500)") INSERT INTO imported SELECT $first_id + i FROM series"
done
push_sql a "INSERT INTO t VALUES (2)"
run_command . clone "$cluster_url/a" b
run_command b switch -c feature
commit_sql b "INSERT INTO t VALUES (3)"
run_command b push
stop_nodes KILL 1
rm -r remote
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
run_command a push --recover
run_command b switch main
run_command b push --recover
run_command b sync
run_command b switch feature
try_command b push --recover
try_command b sync
try_command . clone "$cluster_url/a" recovered --branch feature
assert_one_of "$(query_rows recovered "SELECT id FROM t")" "0;1;2;3"
