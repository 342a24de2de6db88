#!/usr/bin/env bash
# `ours` keeps the other side's insert, or is refused, if an uncommitted update has moved our row from a key that
# a migration converted. CONTROL=1 commits that update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
publish_migration a "UPDATE items SET id = id + 100"
run_command b migrate
run_command b sql "UPDATE items SET id = 108" ${CONTROL:+--commit move}
assert_one_of "$(get_outcome b pull --on-conflict ours): $(query_rows b "SELECT * FROM items")" "ok: 107,bolt;108,nut" "conflict: 108,nut"
