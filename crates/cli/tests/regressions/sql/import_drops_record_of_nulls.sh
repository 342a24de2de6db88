#!/usr/bin/env bash
# An import inserts all rows or none. The CSV record `,`, which `sql --format csv` writes for a row of NULLs, is a row if the table can hold it.
# CONTROL=1 gives that row a value.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE source (id INTEGER PRIMARY KEY, kind TEXT, note TEXT);
  CREATE TABLE events (id UUID, kind TEXT, note TEXT, CONTENT KEY id ON DUPLICATE KEEP)" \
  "INSERT INTO source VALUES (1, 'opened', NULL), (2, NULL, nullif('${CONTROL:-}', '')), (3, 'closed', NULL)"
"$binary" -C a sql "SELECT kind, note FROM source" --format csv >events.csv || fail_setup "the query failed"
outcome=$(get_outcome a import events events.csv)
assert_one_of "$outcome: $(query_rows a "SELECT count(*) FROM events")" "ok: 3" "refused: 0"
