#!/usr/bin/env bash
# A value of the wrong type fails with 22P02 in every commit mode, and not with the class 23, which programs take for a duplicate.
# Cause: ScriptFailure has no variant for a type error, an unknown function or unsupported syntax, so only the error code arrives.
# CONTROL=1 uses commit_mode = sync.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, priority INTEGER)" "" a
start_serve a
mode=remote
[ -z "${CONTROL:-}" ] || mode=sync
assert_one_of "$(PGOPTIONS="-c commit_mode=$mode" psql -X -v VERBOSITY=sqlstate -c "INSERT INTO issues VALUES (1, 'high')" 2>&1)" "ERROR:  22P02"
