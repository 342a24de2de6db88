#!/usr/bin/env bash
# A file that stores the result of ->> keeps the rows with which 7ea545e6 published it, and a new file stores the text.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../7ea545e6/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 7ea545e6 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, metadata JSON, value TEXT)" "INSERT INTO t VALUES (1, '{\"v\": true}', NULL)" a b
publish_migration a "UPDATE t SET value = metadata ->> 'v'"
publish_migration a "UPDATE t SET value = metadata ->> 'v' WHERE metadata ->> 'v' = 'false'"
stop_nodes TERM 1

binary=$current_binary
start_cluster
commit_sql b "INSERT INTO t VALUES (2, '{\"v\": false}', NULL)"
run_command b migrate --from a.migrations
run_command b sync
assert_one_of "$(query_remote "SELECT value FROM t")" "1;0"
run_command a sync
publish_migration a "UPDATE t SET value = metadata ->> 'v'"
run_command b migrate --from a.migrations
run_command b sync
run_command b migrate --from a.migrations
assert_one_of "$(query_rows b "SELECT value FROM t") $(query_remote "SELECT value FROM t")" "true;false true;false"
