#!/usr/bin/env bash
# Two equal new rows whose key an UPDATE of the same transaction computed with `max(id) + 1` do not become one without a conflict.
# CONTROL=1 computes the key in the INSERT.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE jobs (id INTEGER PRIMARY KEY, kind TEXT)" "INSERT INTO jobs VALUES (1, 'lint')" a b
insert="INSERT INTO jobs VALUES (-1, 'build'); UPDATE jobs SET id = (SELECT max(id) + 1 FROM jobs) WHERE id = -1"
[ -z "${CONTROL:-}" ] || insert="INSERT INTO jobs SELECT max(id) + 1, 'build' FROM jobs"
push_sql a "$insert"
commit_sql b "$insert"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*) FROM jobs")" "conflict: 2" "ok: 3"
