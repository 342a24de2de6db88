#!/usr/bin/env bash
# A migration that is aborted and applied again copies the current rows into a local table.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE drafts (id TEXT PRIMARY KEY, body TEXT)" "INSERT INTO drafts VALUES ('d-1', 'first')"
run_command a sql "UPDATE drafts SET body = 'second'"
# The trigger is that this update is uncommitted during the first attempt.
[ -z "${CONTROL:-}" ] || run_command a commit -m second
apply_migration a "CREATE LOCAL TABLE my_drafts (id TEXT PRIMARY KEY, body TEXT); INSERT INTO my_drafts SELECT * FROM drafts; DROP TABLE drafts"
run_command a migrate abort
commit_sql a "UPDATE drafts SET body = 'third'"
run_command a migrate --from a.migrations
assert_one_of "$(query_rows a "SELECT body FROM my_drafts WHERE id = 'd-1'")" third
