#!/usr/bin/env bash
# A claim is acknowledged only if everything that it read is current. A foreign key violation that it catches with a savepoint has read
# that the parent is absent, so the claim is stale if the remote has that parent.
# CONTROL=1 also looks for the parent with a query.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues (id));
  CREATE TABLE rejections (issue_id INTEGER)" "" a b
push_sql b "INSERT INTO issues VALUES (1)"
start_serve a
PGOPTIONS="-c commit_mode=claim" psql -X <<SQL
BEGIN;
${CONTROL:+SELECT * FROM issues WHERE id = 1;}
SAVEPOINT attempt;
INSERT INTO comments VALUES (1, 1);
ROLLBACK TO attempt;
INSERT INTO rejections VALUES (1);
COMMIT;
SQL
assert_one_of "$(query_remote "SELECT count(*) FROM rejections") rejections" "0 rejections"
