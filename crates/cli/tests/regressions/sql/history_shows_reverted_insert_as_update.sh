#!/usr/bin/env bash
# Promise (sql.md#tables): `after` lacks a cell only if the commit undoes one of several writes to it. A removed row is a delete.
# Cause: AmendedRows (4490483) counts any bulk write of the table as a write to every row, and describe_change turns `after` from
# None into an empty row, so the removal of the row is shown as an update.
# CONTROL=1 updates 100 other rows instead of 10,500.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)" \
  "$(render_series "$([ -n "${CONTROL:-}" ] && echo 100 || echo 10500)") INSERT INTO users SELECT i, 'old' FROM series"
commit_sql a "INSERT INTO users VALUES (0, 'Ann')"
commit_sql a "UPDATE users SET name = 'new' WHERE id > 0"
run_command a revert HEAD~1
assert_one_of "$(query_rows a "SELECT after IS NULL FROM anabranch_history('users', 0) LIMIT 1")" 1
