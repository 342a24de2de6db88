#!/usr/bin/env bash
# A DELETE that 7ea545e6 published is reproduced with its rows and takes late commits, although its cascade compared JSON keys by value.
# CONTROL=1 leaves out the parent whose key is equal in value.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../7ea545e6/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 7ea545e6 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
other_key='{"b":2,"a":1}' expected="1;2;3"
[ -z "${CONTROL:-}" ] || other_key='{"b":3,"a":1}' expected="2;3"
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE configs (body JSON PRIMARY KEY, number INTEGER);
  CREATE TABLE runs (id INTEGER PRIMARY KEY, config JSON REFERENCES configs ON DELETE CASCADE)" \
  "INSERT INTO configs VALUES ('{\"a\":1,\"b\":2}', 1), ('$other_key', 2); INSERT INTO runs SELECT number, body FROM configs" a b
publish_migration a "DELETE FROM configs WHERE number = 1"
stop_nodes TERM 1

binary=$current_binary
start_cluster
commit_sql b "INSERT INTO runs VALUES (3, '$other_key')"
outcomes=$({ get_outcome b migrate --from a.migrations; get_outcome b sync; } 2>commands.log | paste -sd " ")
assert_one_of "$(grep -c 'copied schema version' commands.log) copied, $outcomes: $(query_rows b "SELECT id FROM runs") $(query_remote "SELECT id FROM runs")" "0 copied, ok ok: $expected $expected"
