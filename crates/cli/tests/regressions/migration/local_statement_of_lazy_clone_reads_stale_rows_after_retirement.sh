#!/usr/bin/env bash
# After an unforced retirement, a migration gives a lazy clone the local rows that it gives a full clone with the same commits.
# Promise: a lazy clone gives the answers of a full clone that has pulled the same commits, or an error.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" "INSERT INTO t VALUES (1, 'old')" a
export ANABRANCH_DAEMON=off
run_command . clone "$cluster_url/a" b --ephemeral $([ -n "${CONTROL:-}" ] || echo --lazy)
push_sql a "UPDATE t SET v = 'new'; INSERT INTO t VALUES (2, 'added')"
publish_migration a "CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO notes SELECT id, v FROM t"
run_command a remote retire-version 1
try_command b sync --migrate
assert_one_of "t: $(query_rows b "SELECT * FROM t") notes: $(query_rows b "SELECT * FROM notes")" "t: 1,new;2,added notes: 1,new;2,added"
