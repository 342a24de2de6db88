#!/usr/bin/env bash
# A claim that catches a violation with a savepoint is stale if the remote has changed the cells of that CHECK, or deleted the
# child that has prevented its delete.
# CONTROL=1 also reads those rows with a query.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE teams (id INTEGER PRIMARY KEY, member_count INTEGER, capacity INTEGER, CHECK (member_count <= capacity));
  CREATE TABLE issues (id INTEGER PRIMARY KEY, team_id INTEGER REFERENCES teams (id)); CREATE TABLE rejections (cause TEXT)" \
  "INSERT INTO teams VALUES (1, 5, 5); INSERT INTO issues VALUES (1, 1)" a b
start_serve a
# claim_rejection CAUSE STATEMENT QUERY
claim_rejection() {
  PGOPTIONS="-c commit_mode=claim" psql -qX -c BEGIN ${CONTROL:+-c "$3"} -c "SAVEPOINT attempt" -c "$2" -c "ROLLBACK TO attempt" \
    -c "INSERT INTO rejections VALUES ('$1')" -c COMMIT
  sync_clones a
}
push_sql b "UPDATE teams SET capacity = 10"
claim_rejection full "UPDATE teams SET member_count = member_count + 1 WHERE id = 1" "SELECT * FROM teams"
push_sql b "DELETE FROM issues"
claim_rejection referenced "DELETE FROM teams WHERE id = 1" "SELECT * FROM issues"
assert_one_of "rejections: $(query_remote "SELECT cause FROM rejections ORDER BY cause")" "rejections: "
