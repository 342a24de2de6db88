#!/usr/bin/env bash
# Promise (docs/migrations.md#retiring-a-version): an unforced retirement is refused if a clone reported older work at its last contact.
# A clone syncs a resolution against a late commit of version 1 while the database is frozen. After
# `unfreeze`, `retire-version 1` succeeds without --force, and the resolution becomes undeliverable.
# Cause: handle_sync (server/src/service/sync.rs) returns an error of process_push before it calls record_request.
# CONTROL=1 makes the same contact with `pull`, which is recorded.
. "$(dirname "$0")/../common.sh"
require_idle_machine
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (1, 0)" a b late
commit_sql late "UPDATE t SET n = 1"
publish_migration a "ALTER TABLE t ADD COLUMN m INTEGER"
run_command b migrate
sync_clones a b
commit_sql b "UPDATE t SET n = 2"
run_command late migrate
sync_clones late late
# A commit that another branch has is resolved by retracting the opposing write at its own version.
run_command b branch task
run_command b pull --on-conflict ours
run_command b branch -D task
run_command a remote freeze
if [ -n "${CONTROL:-}" ]; then try_command b pull; else try_command b sync --retry-timeout 1s; fi
sleep 3
run_command a remote unfreeze
try_command a remote clones
try_command a remote retire-version 1
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT n FROM t")" "ok: 2"
