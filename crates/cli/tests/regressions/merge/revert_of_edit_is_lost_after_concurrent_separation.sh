#!/usr/bin/env bash
# The revert of an edit takes effect or conflicts, if the remote has meanwhile moved the row to another content key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE scores (id UUID, peak INTEGER, CONTENT KEY id ON DUPLICATE KEEP)" "" a b
push_sql a "INSERT INTO scores (peak) VALUES (50)"
commit_sql b "INSERT INTO scores (peak) VALUES (50)"
commit_sql b "UPDATE scores SET peak = 7"
commit_id=$(get_head_id b)
[ -n "${CONTROL:-}" ] || run_command b push
[ "$(get_outcome b revert "$commit_id")" != conflict ] || exit 0
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT peak FROM scores ORDER BY peak")" "ok: 50;50" "conflict: 7;50" "conflict: 50"
