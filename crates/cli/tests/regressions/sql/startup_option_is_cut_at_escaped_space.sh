#!/usr/bin/env bash
# As in PostgreSQL, a backslash escapes a space in the startup parameter `options`.
# CONTROL=1 uses SET.
. "$(dirname "$0")/../common.sh"
create_local_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" ""
start_serve a
[ -n "${CONTROL:-}" ] || export PGOPTIONS='-c commit_message=Nightly\ triage'
assert_one_of "$(psql -XqAt -c "${CONTROL:+SET commit_message = 'Nightly triage';} SHOW commit_message")" "Nightly triage"
