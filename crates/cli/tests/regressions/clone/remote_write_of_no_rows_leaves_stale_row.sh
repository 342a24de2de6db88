#!/usr/bin/env bash
# With commit_mode = remote, a connection finds the row after its INSERT ... ON CONFLICT DO NOTHING has succeeded, and none after its DELETE.
# CONTROL=1 uses commit_mode = sync.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE labels (name TEXT PRIMARY KEY)" "INSERT INTO labels VALUES ('old')" a b
start_serve a
mode=remote
[ -z "${CONTROL:-}" ] || mode=sync
run_and_list() { PGOPTIONS="-c commit_mode=$mode" psql -qXAt -c "$1" -c "SELECT name FROM labels" | paste -sd ,; }
push_sql b "INSERT INTO labels VALUES ('bug')"
after_insert=$(run_and_list "INSERT INTO labels VALUES ('bug') ON CONFLICT DO NOTHING")
push_sql b "DELETE FROM labels WHERE name = 'old'"
assert_one_of "$after_insert; $(run_and_list "DELETE FROM labels WHERE name = 'old'")" "bug,old; bug"
