#!/usr/bin/env bash
# `reset --hard origin/main` does not shorten the log that main can recover.
# CONTROL=1 resets to HEAD~1.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" a
run_command . backup "$cluster_url/a" backup
for index in {1..300}; do run_command a sql "INSERT INTO t VALUES ($index)" --commit edit --sync; done
run_command a switch -c work
publish_migration a "ALTER TABLE t ADD COLUMN note TEXT"
run_command a sync
run_command a gc
run_command a switch main
commit_sql a "INSERT INTO t VALUES (301)"
revision=origin/main; [ -z "${CONTROL:-}" ] || revision=HEAD~1
run_command a reset --hard $revision
run_command a sync

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command a push --recover
assert_one_of "$(query_remote "SELECT count(*) FROM t")" 300
