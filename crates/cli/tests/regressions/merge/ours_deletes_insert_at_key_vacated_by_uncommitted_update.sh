#!/usr/bin/env bash
# `ours` lists the other side's insert of our key as discarded, if an uncommitted update has moved our row.
# CONTROL=1 commits that update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (1, 'bolt')"
commit_sql b "INSERT INTO items VALUES (1, 'nut')"
run_command b sql "UPDATE items SET id = 2" ${CONTROL:+--commit edit}
require_discards b "items 1" sync --on-conflict ours
run_command b sql "INSERT INTO items VALUES (1, 'bolt')"
assert_one_of "$(query_rows b "SELECT * FROM items")" "1,bolt;2,nut"
