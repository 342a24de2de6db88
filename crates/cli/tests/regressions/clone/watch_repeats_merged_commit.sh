#!/usr/bin/env bash
# Without --since, `watch` omits a commit that the clone has from `merge origin/main`.
# CONTROL=1 takes the commit with `pull`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a b
push_sql a "INSERT INTO issues VALUES (2)"
if [ -z "${CONTROL:-}" ]; then run_command b merge origin/main; else run_command b pull; fi
initial_ids=$(query_rows b "SELECT id FROM issues")
run_command a sql "INSERT INTO issues VALUES (3)" --commit sentinel --sync
inserted_ids=$(timeout 30 "$binary" -C b watch | sed '/"message":"sentinel"/q' | jq -r '.changes[].key.id' | paste -sd ';')
assert_one_of "$initial_ids;$inserted_ids" "1;2;3"
