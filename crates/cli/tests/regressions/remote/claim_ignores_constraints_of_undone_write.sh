#!/usr/bin/env bash
# A claim that inserts a row and deletes it again has learned that the row passes its constraints, so it is stale once that row would violate one.
# CONTROL=1 pulls before the claim.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE offers (id INTEGER PRIMARY KEY, name TEXT)" "" a b
push_sql b "INSERT INTO users VALUES (1, 'ada')"
[ -z "${CONTROL:-}" ] || run_command a pull
claim="INSERT INTO users VALUES (2, 'ada'); DELETE FROM users WHERE id = 2; INSERT INTO offers VALUES (1, 'ada')"
outcome=$(get_outcome a sql "$claim" --commit claim --push)
assert_one_of "$outcome: $(query_remote "SELECT count(*) FROM offers")" "refused: 0"
