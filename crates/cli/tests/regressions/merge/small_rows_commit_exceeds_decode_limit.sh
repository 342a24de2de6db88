#!/usr/bin/env bash
# A commit of 600,000 rows of a few bytes can be delivered at the default limits.
. "$(dirname "$0")/../common.sh"
# No table's change exceeds 10,000 rows, so the commit lists its rows instead of naming trees.
row_count=$([ -n "${CONTROL:-}" ] && echo 10001 || echo 10000)
schema_sql= rows_sql=
for index in {1..60}; do
  schema_sql+="CREATE TABLE t$index (id INTEGER PRIMARY KEY, body TEXT);"
  rows_sql+="$(render_series $row_count) INSERT INTO t$index SELECT i, 'x' FROM series;"
done
create_database "$schema_sql" "" a
outcome=$(get_outcome a sql "$rows_sql" --commit large 2>/dev/null)
[ "$outcome" != ok ] || outcome="sync $(get_outcome a sync): $(query_remote "SELECT count(*) FROM t60")"
assert_one_of "$outcome" "sync ok: $row_count"
