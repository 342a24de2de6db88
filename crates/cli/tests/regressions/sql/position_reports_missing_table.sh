#!/usr/bin/env bash
# `position(x IN y)` gives the index of x, or an error that names the function.
# Cause: SQLite's grammar reads `x IN y` as a test against the table y. CONTROL=1 uses instr.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id TEXT PRIMARY KEY)" "INSERT INTO t VALUES ('a-1')"
expression="position('-' IN id)"
[ -z "${CONTROL:-}" ] || expression="instr(id, '-')"
result=$("$binary" -C a sql "SELECT $expression AS n FROM t" --json | jq -r '.rows[0].n // .error.message')
[[ $result = *position* ]] || assert_one_of "$result" 2
