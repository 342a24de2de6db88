#!/usr/bin/env bash
# With commit_mode = remote, a write that its Query message rolls back, or that follows SET TRANSACTION READ ONLY there, has no effect.
# CONTROL=1 uses commit_mode = sync.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1), (2)" a
start_serve a
export PGOPTIONS="-c commit_mode=remote"; [ -z "${CONTROL:-}" ] || PGOPTIONS="-c commit_mode=sync"
psql -X -c "DELETE FROM issues WHERE id = 1; ROLLBACK"
psql -X -c "SET TRANSACTION READ ONLY; DELETE FROM issues WHERE id = 2"
assert_one_of "$(query_remote "SELECT id FROM issues")" "1;2"
