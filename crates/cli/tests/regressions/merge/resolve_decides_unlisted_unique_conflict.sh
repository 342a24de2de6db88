#!/usr/bin/env bash
# `resolve` lists a UNIQUE conflict that another conflict had hidden, and does not delete the row of the other side.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE)" "INSERT INTO users VALUES (1, 'ada')" a b
push_sql a "INSERT INTO users VALUES (2, 'bob')"
[ -n "${CONTROL:-}" ] || push_sql a "DELETE FROM users WHERE id = 1"
commit_sql b "UPDATE users SET login = 'bob' WHERE id = 1"
outcome=$(get_outcome b sync)
[ "$outcome" = conflict ] || fail_setup "the sync gave $outcome"
"$binary" -C b conflicts 2>&1 | grep -q UNIQUE && { echo "the UNIQUE conflict is listed"; exit 0; }
run_command b resolve --ours
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM users")" "conflict: 2,bob"
