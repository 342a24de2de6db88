#!/usr/bin/env bash
# Promise (merging.md#resolving): `sync --on-conflict ours` decides plain conflicts without stopping.
# That holds if the push has more than 1,000 row writes and another clone writes the cell before each attempt. CONTROL=1 pushes fewer rows.
. "$(dirname "$0")/../common.sh"
require_programs python3
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, value INTEGER)" "INSERT INTO t VALUES (0, 0)" a b
commit_sql b "UPDATE t SET value = -1"
commit_sql b "$(render_series $((${CONTROL:-0} ? 100 : 1100))) INSERT INTO t (id) SELECT i FROM series"

start_contending_proxy b
assert_one_of "$(get_outcome b sync --on-conflict ours)" ok
