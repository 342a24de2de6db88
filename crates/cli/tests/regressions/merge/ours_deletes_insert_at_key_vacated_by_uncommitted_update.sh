#!/usr/bin/env bash
# Promise (docs/merging.md): if the sides inserted different rows with one key, and one has since changed its key, `ours` deletes neither row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (1, 'bolt')"
commit_sql b "INSERT INTO items VALUES (1, 'nut')"
run_command b sql "UPDATE items SET id = 2" ${CONTROL:+--commit edit}
assert_one_of "$(get_outcome b sync --on-conflict ours): $(query_rows b "SELECT * FROM items")" "ok: 1,bolt;2,nut" "conflict: 2,nut"
