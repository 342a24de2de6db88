#!/usr/bin/env bash
# A clone that applied a migration file with 0.2.0 delivers its commit once the same file is published after the upgrade.
# CONTROL=1 publishes the file before the upgrade.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../96a49a3/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, metadata JSON, owner TEXT)" "INSERT INTO t VALUES (1, '{\"owner\": \"Ada\"}', NULL)" a b
write_migration a "UPDATE t SET owner = lower(metadata ->> 'owner')"
publish_file() { run_command a migrate --from a.migrations; run_command a push --upgrade; }
run_command b migrate --from a.migrations
commit_sql b "INSERT INTO t VALUES (2, NULL, 'bob')"
[ -z "${CONTROL:-}" ] || publish_file
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -n "${CONTROL:-}" ] || publish_file
# A fix may also make the steps of the hint deliver the commit.
try_command b sync || for command in "migrate abort" migrate "merge aborted-migration-2" sync; do try_command b $command; done
assert_one_of "$(query_remote "SELECT id, owner FROM t")" "1,ada;2,bob"
