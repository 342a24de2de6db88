#!/usr/bin/env bash
# Promise: a hint names a command that lets the refused one succeed.
# Cause (fee842d0): require_pulled_inserts names `pull`, which fails on a branch that the remote lacks. CONTROL=1 stays on main.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE scores (id UUID, peak INTEGER, CONTENT KEY id ON DUPLICATE KEEP)" "" a
commit_sql a "INSERT INTO scores (peak) VALUES (50)"
commit_sql a "UPDATE scores SET peak = 7"
edit_id=$(get_head_id a)
run_command a push
[ -n "${CONTROL:-}" ] || run_command a switch -c task
command=$("$binary" -C a revert "$edit_id" 2>&1 | grep -oP 'run `anabranch \K\w+')
[ -z "$command" ] || { try_command a "$command"; try_command a revert "$edit_id"; }
assert_one_of "$(query_rows a "SELECT peak FROM scores")" 50
