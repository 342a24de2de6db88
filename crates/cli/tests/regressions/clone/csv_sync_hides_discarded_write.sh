#!/usr/bin/env bash
# `sql --sync --on-conflict ours --format csv` names the acknowledged write that it discards, on stdout or stderr.
# CONTROL=1 uses the format `table`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'old')" a b
push_sql a "UPDATE issues SET title = 'from a'"
format=csv; [ -z "${CONTROL:-}" ] || format=table
"$binary" -C b sql "UPDATE issues SET title = 'from b' RETURNING id" --commit edit --sync --on-conflict ours --format $format &>output
cat output
assert_one_of "$(query_remote "SELECT title FROM issues"), $(grep -c 'Discarded the update of title' output) listed" "from b, 1 listed"
