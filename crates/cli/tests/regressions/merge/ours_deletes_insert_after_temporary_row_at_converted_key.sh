#!/usr/bin/env bash
# `ours` lists the other side's insert of our key as discarded, if our row has left its converted key and we inserted and
# deleted another row there. CONTROL=1 leaves that row out.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)" "" a b
push_sql a "INSERT INTO items VALUES (7, 'bolt')"
commit_sql b "INSERT INTO items VALUES (7, 'nut')"
publish_migration a "UPDATE items SET id = id + 100"
run_command b migrate
commit_sql b "UPDATE items SET id = 108"
[ -n "${SAME_VERSION:-}" ] || { publish_migration a "CREATE TABLE labels (id INTEGER PRIMARY KEY)"; run_command b migrate; }
if [ -z "${CONTROL:-}" ]; then
  commit_sql b "INSERT INTO items VALUES (107, 'draft')"
  commit_sql b "DELETE FROM items WHERE id = 107"
fi
require_discards b "items 7" pull --on-conflict ours
run_command b sql "INSERT INTO items VALUES (107, 'bolt')"
assert_one_of "$(query_rows b "SELECT * FROM items")" "107,bolt;108,nut"
