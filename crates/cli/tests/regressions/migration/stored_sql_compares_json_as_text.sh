#!/usr/bin/env bash
# A new migration, view and constraint compare JSON values and times as a statement does, on every clone. The file that was
# applied still counts as unchanged, and one that an earlier release has published keeps its result.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, old JSON, new JSON, is_same BOOLEAN, was_same BOOLEAN)" \
  "INSERT INTO t (id, old, new) VALUES (1, '{\"a\": true}', '{\"a\":true}')" a b
publish_migration a "UPDATE t SET was_same = old = new"
stop_nodes TERM 1

binary=$current_binary
start_cluster
run_command b migrate --from a.migrations
sync_clones b
publish_migration a "-- +goose Up
UPDATE t SET is_same = old = new;
CREATE VIEW flags AS SELECT 'is ' || (new ->> 'a') AS flag FROM t;
CREATE TABLE shifts (start_time TIMESTAMP, end_time TEXT, CHECK (start_time < end_time))"
run_command a migrate --from a.migrations
commit_sql b "INSERT INTO t (id, old, new) VALUES (2, '{\"a\":false}', '{\"a\": false}')"
run_command b migrate --from a.migrations
push_sql b "INSERT INTO shifts VALUES ('2026-03-01 20:00', '2026-03-01 24:00:00')"
assert_one_of "$(query_remote "SELECT was_same, is_same FROM t")" "false,true;,true"
assert_one_of "$(query_remote "SELECT flag FROM flags")" "is true;is false"
