#!/usr/bin/env bash
# A large commit can be delivered at the default limits.
. "$(dirname "$0")/../common.sh"
# Each table's change stays below 4 MiB, so the commit lists its rows instead of naming trees.
table_count=$([ -n "${CONTROL:-}" ] && echo 10 || echo 28)
schema_sql= rows_sql=
for index in $(seq $table_count); do
  schema_sql+="CREATE TABLE t$index (id INTEGER PRIMARY KEY, body BLOB);"
  rows_sql+="$(render_series 1000) INSERT INTO t$index SELECT i, randomblob(4000) FROM series;"
done
create_database "$schema_sql" "" a
outcome=$(get_outcome a sql "$rows_sql" --commit large 2>/dev/null)
[ "$outcome" != ok ] || outcome="sync $(get_outcome a sync): $(query_remote "SELECT count(*) FROM t$table_count")"
assert_one_of "$outcome" "sync ok: 1000"
