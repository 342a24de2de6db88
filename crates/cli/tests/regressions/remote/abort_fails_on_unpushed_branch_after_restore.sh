#!/usr/bin/env bash
# If a lost migration is replaced, each clone that has the lost one runs `migrate abort`, which replays every commit that fits.
. "$(dirname "$0")/../common.sh"
schema="CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE u (id INTEGER PRIMARY KEY)"
create_database "$schema" "INSERT INTO u VALUES (1)" a b
run_command . backup "$cluster_url/a" backup
write_migration b "$schema"
apply_migration b "DELETE FROM u"
# With CONTROL=1 the wrong migration is never published.
[ -n "${CONTROL:-}" ] || { run_command b push --upgrade; run_command b sync; }
run_command b switch -c feature
commit_sql b "INSERT INTO t VALUES (1)"
run_command b switch main

run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
publish_migration a "DELETE FROM u WHERE id < 0"
run_command b migrate abort
run_command b migrate
run_command b sync

run_command b switch feature
outcome=$(get_outcome b migrate abort)
run_command b switch main
try_command b merge feature
run_command b sync
assert_one_of "$outcome: $(query_remote "SELECT id FROM t")" "ok: 1"
