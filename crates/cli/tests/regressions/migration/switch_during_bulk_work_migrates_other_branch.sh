#!/usr/bin/env bash
# Promise (CHANGELOG): "`migrate` fails with `cancelled` if another process switches the branch, instead of migrating that one."
# A switch during the bulk work still migrates the other branch, although `migrate` now reports `cancelled`.
# Cause: `switch` keeps the migration's marker, and `require_marker` compares only chain hashes, not the branch name.
# CONTROL=1 switches after `migrate` has ended.
. "$(dirname "$0")/../common.sh"
require_programs jq
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT)" "$(render_series 100000) INSERT INTO t SELECT i, 'note' FROM series"
run_command a switch -c draft
commit_sql a "INSERT INTO t VALUES (0, 'draft')"
run_command a switch main
write_migration a "ALTER TABLE t ADD COLUMN length INTEGER; UPDATE t SET length = length(note) + id; ALTER TABLE t DROP COLUMN note"
"$binary" --json -C a migrate --from a.migrations >result.json &
migrator_id=$!
has_migration_started() { [ -s result.json ] || "$binary" --json -C a migrate status | jq -e '.pending_version' >/dev/null; }
if [ -n "${CONTROL:-}" ]; then wait $migrator_id; else wait_until 120 has_migration_started || fail_setup "no migration has started after 120 s"; fi
run_command a switch draft
wait
cat result.json
try_command a branch
assert_one_of "$("$binary" --json -C a status | jq .schema_version)" 1
