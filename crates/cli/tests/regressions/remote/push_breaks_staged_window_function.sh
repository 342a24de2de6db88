#!/usr/bin/env bash
# A push that would make the staged migration fail is a conflict, so the switch succeeds.
# Cause: a migration that recomputes a step for each change is not run for pushes. CONTROL=1 uses a GROUP BY, which is.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind INTEGER)" "INSERT INTO events VALUES (1, 7)" a b
query="SELECT id, count(*) OVER (ORDER BY id) FROM events"
[ -z "${CONTROL:-}" ] || query="SELECT kind, count(*) FROM events GROUP BY kind"
apply_migration a "CREATE TABLE totals (id INTEGER PRIMARY KEY, n INTEGER CHECK (n < 2)); INSERT INTO totals $query"
run_command a push --upgrade --stage
commit_sql b "INSERT INTO events VALUES (2, 7)"
assert_one_of "$(get_outcome b sync), $(get_outcome a push --upgrade)" "conflict, ok"
