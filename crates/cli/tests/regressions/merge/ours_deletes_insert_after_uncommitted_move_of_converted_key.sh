#!/usr/bin/env bash
# `ours` lists the other side's insert of our key as discarded, if an uncommitted update has moved our row from a key that
# a migration converted. CONTROL=1 commits that update.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
publish_migration a "UPDATE items SET id = id + 100"
run_command b migrate
run_command b sql "UPDATE items SET id = 108" ${CONTROL:+--commit move}
require_discards b "items 7" pull --on-conflict ours
run_command b sql "INSERT INTO items VALUES (107, 'bolt')"
assert_one_of "$(query_rows b "SELECT * FROM items")" "107,bolt;108,nut"
