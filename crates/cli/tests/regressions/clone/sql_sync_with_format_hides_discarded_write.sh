#!/usr/bin/env bash
# `sql --sync --on-conflict ours --format csv` discards another clone's acknowledged write. That command, on either stream, or the
# next sync lists it.
source "$(dirname "$0")/../common.sh"

create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
push_sql a "UPDATE issues SET title = 'theirs'"
discarded_id=$(get_head_id a)
format=csv
[ -z "${CONTROL:-}" ] || format=table

"$binary" -C b sql "UPDATE issues SET title = 'ours' RETURNING id" --commit edit --sync --on-conflict ours --format $format &>output.txt
"$binary" -C b sync &>>output.txt
cat output.txt
is_listed=$(grep -q "${discarded_id:0:12}" output.txt && echo yes || echo no)
# The second outcome is that of a refused combination of options.
assert_one_of "$(query_remote "SELECT title FROM issues"), listed: $is_listed" "ours, listed: yes" "theirs, listed: no"
