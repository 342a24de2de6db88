#!/usr/bin/env bash
# `datetime(t) < coalesce($1, ...)` compares an untyped time parameter as a time, as `datetime(t) < $1` does.
# Promise: sql.md, "The result of date() or datetime() compares as a time with a TIMESTAMP or a parameter".
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE t (id INTEGER PRIMARY KEY, created_at TIMESTAMP)" \
  "INSERT INTO t VALUES (1, '2026-03-01 08:00'), (2, '2026-03-01 20:00')"
start_serve a
bound="coalesce(\$1, datetime('now', '-30 days'))"
[ -z "${CONTROL:-}" ] || bound='$1'
outcome=$(execute_with_parameter "DELETE FROM t WHERE datetime(created_at) < $bound" 0 2026-03-01T09:00:00.000+00:00)
assert_one_of "$outcome: $(query_rows a "SELECT id FROM t")" "ok: 2"
