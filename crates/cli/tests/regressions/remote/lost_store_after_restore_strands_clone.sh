#!/usr/bin/env bash
# A clone whose shared store was lost in the same failure as the remote is usable again by the hints of `verify --repair`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY)" "" a
run_command . clone "$cluster_url/a" b --store store
run_command b sql "INSERT INTO notes VALUES (7)"
run_command . backup "$cluster_url/a" backup
push_sql a "INSERT INTO t VALUES (1)"
# The control's clone is not ahead of the backup.
[ -n "${CONTROL:-}" ] || run_command b pull
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command a push --recover
rm -r store
for attempt in 1 2; do try_command b verify --repair; try_command b push --recover; try_command b sync; done
assert_one_of "$(query_rows b "SELECT t.id, notes.id FROM t, notes")" "1,7"
