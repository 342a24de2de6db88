#!/usr/bin/env bash
# Promise (docs/sql.md): anabranch_diff(table, from, to) and anabranch_log(revision) read the revisions that they name.
# Under `sql --as-of topic`, the name "main" means topic: the diff of main and topic is empty, and the log of main lists topic's commits.
# anabranch_branches also reports pushed commits of main as unpushed under `--as-of HEAD~N`. Regression of 44a8b3e.
# Cause: connect_sql_at (client/src/sql/connection.rs) replaces the head and the branch state but keeps state.branch_name, which
# RevisionReader::check_out_branch treats as HEAD.
# CONTROL=1 omits --as-of.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER)" "INSERT INTO t VALUES (1, 1)"
run_command a switch -c topic
commit_sql a "UPDATE t SET v = 2"
run_command a switch main
options=(--as-of topic)
[ -z "${CONTROL:-}" ] || options=()
query="SELECT (SELECT count(*) FROM anabranch_diff('t', 'main', 'topic')), (SELECT count(*) FROM anabranch_log('main'))"
assert_one_of "$("$binary" -C a sql "$query" "${options[@]}" --format csv | tail -n 1 | tr -d '\r')" 1,1
