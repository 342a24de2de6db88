#!/usr/bin/env bash
# nullif() returns its first argument unchanged if that is text and no time. CONTROL=1 compares it with text.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, created_at TIMESTAMP, note TEXT)" "INSERT INTO t VALUES (1, '2027-01-01 20:00', '')"
start_serve a
column=created_at; [ -z "${CONTROL:-}" ] || column=note
outcome=$(execute_with_parameter "UPDATE t SET note = nullif(\$1 || ' closed', $column)" 0 2027-01-01)
assert_one_of "$outcome: $(query_rows a "SELECT note FROM t")" "ok: 2027-01-01 closed"
