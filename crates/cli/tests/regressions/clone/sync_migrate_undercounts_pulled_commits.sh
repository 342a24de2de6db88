#!/usr/bin/env bash
# The pulled_commit_count of `sync --migrate` includes the commits between two upgrades.
# CONTROL=1 leaves out the second upgrade.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY)" "INSERT INTO issues VALUES (1)" a b
publish_migration a "ALTER TABLE issues ADD COLUMN title TEXT"
push_sql a "INSERT INTO issues (id) VALUES (2)"
[ -n "${CONTROL:-}" ] || publish_migration a "ALTER TABLE issues ADD COLUMN owner TEXT"
commit_count=$("$binary" -C b sync --migrate --json | jq .pulled_commit_count)
assert_one_of "$commit_count pulled: $(query_rows b "SELECT id FROM issues")" "1 pulled: 1;2"
