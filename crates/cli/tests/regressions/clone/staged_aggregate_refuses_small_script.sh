#!/usr/bin/env bash
# A script that inserts one row runs on the remote while a migration with a GROUP BY over that table is staged, as a push does.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, kind TEXT)" "$(render_series 200000) INSERT INTO events SELECT i, 'opened' FROM series" a b
apply_migration a "CREATE TABLE totals (kind TEXT PRIMARY KEY, n INTEGER); INSERT INTO totals SELECT kind, count(*) FROM events GROUP BY kind"
[ -n "${CONTROL:-}" ] || run_command a push --upgrade --stage
push_sql b "INSERT INTO events VALUES (200001, 'opened')"

outcome=$(get_outcome b sql "INSERT INTO events VALUES (200002, 'opened')" --commit take --on-remote)
assert_one_of "$outcome: $(query_remote "SELECT max(id) FROM events")" "ok: 200002"
