#!/usr/bin/env bash
# A claim that has read anabranch_log fails with 40001 if its clone gets a commit without writes before the claim ends.
# CONTROL=1 leaves that commit on the remote.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT)" "INSERT INTO issues VALUES (1, 'open'), (2, 'open')" a b
ANABRANCH_AUTHOR=bob try_claim b "UPDATE issues SET status = 'open' WHERE id = 2"
start_serve a
command=pull
[ -z "${CONTROL:-}" ] || command=status
sqlstate=$(PGOPTIONS="-c commit_mode=claim" psql -qXAt <<SQL
BEGIN;
UPDATE issues SET status = 'abandoned' WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM anabranch_log WHERE author = 'bob');
\! "$binary" -C a $command >&2
COMMIT;
\echo :SQLSTATE
SQL
)
assert_one_of "$sqlstate: $(query_remote "SELECT status FROM issues WHERE id = 1")" "40001: open"
