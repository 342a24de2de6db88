#!/usr/bin/env bash
# A reverted delete restores its row or is refused, although a delete of a later row with that key stands.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
push_sql a "DELETE FROM issues"
first_delete_id=$(get_head_id a)
push_sql a "INSERT INTO issues VALUES (1, 'new')"
insert_id=$(get_head_id a)
[ -n "${CONTROL:-}" ] || push_sql a "DELETE FROM issues WHERE title = 'new'"
outcome=$(get_outcome a revert "$insert_id")
[ "$outcome" != ok ] || outcome=$(get_outcome a revert "$first_delete_id")
assert_one_of "$outcome: $(query_rows a "SELECT * FROM issues")" "ok: 1,old" "conflict: "
