#!/usr/bin/env bash
# The deletes from a local table return when an aborted migration is applied again, also if they have emptied that table.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE LOCAL TABLE outbox (message TEXT PRIMARY KEY)" "" a b
run_command a sql "INSERT INTO outbox VALUES ('sent') ${CONTROL:+, ('unsent')}"
apply_migration a "ALTER TABLE outbox ADD COLUMN attempt_count INTEGER"
run_command a sql "DELETE FROM outbox WHERE message = 'sent'"
run_command a migrate abort
push_sql b "INSERT INTO issues VALUES (1)"
sync_clones a
run_command a migrate --from a.migrations --priority normal
assert_query_result "SELECT count(*) FROM outbox WHERE message = 'sent'" 0
