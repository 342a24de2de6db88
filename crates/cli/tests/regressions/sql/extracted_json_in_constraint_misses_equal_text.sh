#!/usr/bin/env bash
# In a new constraint, nullif compares the result of ->> as text, as it does in a statement, or the constraint is refused.
# CONTROL=1 casts the value with ::text.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, metadata JSON)" "INSERT INTO issues VALUES (1, '{\"parent\": 1}')"
outcome=$(try_migration a "ALTER TABLE issues ADD CONSTRAINT has_parent CHECK (nullif((metadata ->> 'parent')${CONTROL:+::text}, '0') IS NOT NULL)")
[ "$outcome" != ok ] || outcome=$(get_outcome a sql "INSERT INTO issues VALUES (2, '{\"parent\": 0}')")
assert_one_of "$outcome" refused
