#!/usr/bin/env bash
# The refusal of a migration that reads the clock names the call that the user wrote. CONTROL=1 omits the upsert.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, day TEXT)" ""
upsert="ON CONFLICT DO NOTHING"; [ -z "${CONTROL:-}" ] || upsert=
write_migration a "WITH c AS (SELECT 1 AS id) INSERT INTO t SELECT id, date('now') FROM c WHERE true $upsert"
message=$("$binary" -C a migrate --from a.migrations 2>&1)
echo "$message"
assert_one_of "$(grep -o "date('now')\|anabranch_clock()" <<<"$message")" "date('now')"
