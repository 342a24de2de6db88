#!/usr/bin/env bash
# `sync --migrate --on-conflict theirs` retracts a late write on which the published migration fails, and delivers the other commits.
# CONTROL=1 leaves out the write that violates the new constraint.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'first')" a b
[ -n "${CONTROL:-}" ] || commit_sql b "INSERT INTO issues VALUES (2, NULL)"
commit_sql b "INSERT INTO issues VALUES (3, 'third')"
publish_migration a "ALTER TABLE issues ALTER COLUMN title SET NOT NULL"
assert_one_of "$(get_outcome b sync --migrate --on-conflict theirs): $(query_remote "SELECT id FROM issues")" "ok: 1;3"
