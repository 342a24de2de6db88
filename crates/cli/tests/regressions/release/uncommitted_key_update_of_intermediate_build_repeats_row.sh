#!/usr/bin/env bash
# A key update that was uncommitted during the upgrade from f550863 loses a conflict whole, so the row has one key.
# CONTROL=1 commits before the upgrade.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../f550863/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires f550863 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT)" "INSERT INTO issues VALUES (1, 'Fix it', NULL)" a b
run_command b sql "UPDATE issues SET id = 2"
[ -z "${CONTROL:-}" ] || run_command b commit -m edit
stop_nodes TERM 1

binary=$current_binary
start_cluster
push_sql a "UPDATE issues SET owner = 'ada'"
run_command b commit -m edit
try_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT * FROM issues")" "1,Fix it,ada"
