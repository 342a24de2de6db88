#!/usr/bin/env bash
# The author of a migration deletes a row that violates its constraint, applies it, commits again and publishes everything.
# Another clone reads the rows at that last commit, whose ancestors include the delete.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE scores (id INTEGER PRIMARY KEY, score INTEGER)" "INSERT INTO scores VALUES (1, 1)" a b
push_sql a "INSERT INTO scores VALUES (2, $((${CONTROL:-0} ? 2 : 9)))"
commit_sql a "DELETE FROM scores WHERE id = 2"
apply_migration a "ALTER TABLE scores ADD CONSTRAINT bound CHECK (score < 7)"
commit_sql a "INSERT INTO scores VALUES (3, 3)"
commit_id=$(get_head_id a)
run_command a push --upgrade
[ "$(deliver_commits b)" = ok ] || fail_setup "clone b did not upgrade"

assert_one_of "$("$binary" -C b sql "SELECT id FROM scores" --as-of "$commit_id" --format csv 2>&1 | tr -d '\r' | paste -sd ';')" "id;1;3"
