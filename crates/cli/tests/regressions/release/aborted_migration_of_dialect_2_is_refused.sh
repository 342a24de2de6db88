#!/usr/bin/env bash
# A migration that 7ea545e6 applied and aborted can be applied again from its file, and a merge then returns the work.
# Cause: select_dialects takes dialect 2 from the aborted branch, and the file is then checked as a new one, which needs dialect 3.
# CONTROL=1 applies and aborts it with this release.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../7ea545e6/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 7ea545e6 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary
[ -n "${CONTROL:-}" ] || binary=$released_binary
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, metadata JSON, value TEXT)" "INSERT INTO t VALUES (1, '{\"v\": true}', NULL)"
apply_migration a "UPDATE t SET value = metadata ->> 'v'"
commit_sql a "UPDATE t SET value = 'work'"
run_command a migrate abort

binary=$current_binary
outcomes="$(get_outcome a migrate --from a.migrations) $(get_outcome a merge aborted-migration-2)"
assert_one_of "$outcomes: $(query_rows a "SELECT value FROM t")" "ok ok: work"
