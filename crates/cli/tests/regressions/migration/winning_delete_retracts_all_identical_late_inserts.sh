#!/usr/bin/env bash
# If two clones delete the only event around REKEY ON DUPLICATE KEEP, `ours` for the newer delete keeps the 50 identical events that a third clone has pushed.
# CONTROL=1 leaves out the late delete.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT)" "INSERT INTO events VALUES ('e1', 'ping')" a b c
publish_migration a "ALTER TABLE events REKEY id ON DUPLICATE KEEP"
commit_sql a "DELETE FROM events"
[ -n "${CONTROL:-}" ] || commit_sql b "DELETE FROM events"
commit_sql c "$(render_series 50) INSERT INTO events SELECT 'c' || i, 'ping' FROM series"
for clone in b c; do run_command $clone migrate; run_command $clone sync; done
assert_one_of "$(get_outcome a sync --on-conflict ours): $(query_remote "SELECT count(*) FROM events")" "ok: 50" "conflict: $((50 + ${CONTROL:-0}))"
