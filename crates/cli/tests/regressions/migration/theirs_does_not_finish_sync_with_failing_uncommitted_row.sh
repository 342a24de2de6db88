#!/usr/bin/env bash
# `sync --migrate --on-conflict theirs` discards an uncommitted write on which the published migration fails, as it does a committed
# one, and delivers the commits.
# CONTROL=1 commits that write.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'first')" a b
commit_sql b "INSERT INTO issues VALUES (3, 'third')"
run_command b sql "INSERT INTO issues VALUES (2, NULL)" ${CONTROL:+--commit edit}
publish_migration a "ALTER TABLE issues ALTER COLUMN title SET NOT NULL"
assert_one_of "$(get_outcome b sync --migrate --on-conflict theirs): $(query_remote "SELECT id FROM issues")" "ok: 1;3"
