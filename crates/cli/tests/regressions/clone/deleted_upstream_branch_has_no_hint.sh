#!/usr/bin/env bash
# After the upstream branch was deleted, `sync` and `migrate` have a hint that delivers the clone's commits.
# CONTROL=1 follows the hint without requiring it.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a b
run_command b switch -c topic
push_sql b "INSERT INTO t VALUES (2)"
commit_sql b "INSERT INTO t VALUES (3)"
run_command a remote delete-branch topic
publish_migration a "CREATE TABLE u (id INTEGER PRIMARY KEY)"
for command in sync migrate; do
  [ -n "${CONTROL:-}" ] || assert_one_of "$("$binary" -C b $command 2>&1 | grep -c '^hint: .*switch -c')" 1
done
run_command b switch -c second
sync_clones b
run_command b switch main
run_command b merge topic
assert_one_of "$(deliver_commits b): $(query_remote "SELECT id FROM t")" "ok: 1;2;3"
