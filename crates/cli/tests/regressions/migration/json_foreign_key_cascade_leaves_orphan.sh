#!/usr/bin/env bash
# A DELETE in a migration cascades through a foreign key of type JSON as it does in `sql`, where keys compare by their text.
. "$(dirname "$0")/../common.sh"
other_key='{"b":2,"a":1}'
[ -z "${CONTROL:-}" ] || other_key='{"b":3,"a":1}'
create_local_database "CREATE TABLE configs (body JSON PRIMARY KEY, number INTEGER);
  CREATE TABLE runs (id INTEGER PRIMARY KEY, config JSON REFERENCES configs ON DELETE CASCADE)" \
  "INSERT INTO configs VALUES ('{\"a\":1,\"b\":2}', 1), ('$other_key', 2); INSERT INTO runs SELECT number, body FROM configs"
assert_migration_result "DELETE FROM configs WHERE number = 1" "SELECT id FROM runs" 2
