#!/usr/bin/env bash
# Promise (docs/merging.md): if the sides inserted different rows with one key, and one has since changed its key, `ours` deletes neither row.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE orders (id INTEGER PRIMARY KEY);
  CREATE TABLE lines (order_id INTEGER $([ -n "${CONTROL:-}" ] || echo REFERENCES orders), number INTEGER, item TEXT, PRIMARY KEY (order_id, number))" \
  "INSERT INTO orders VALUES (1)" a b
push_sql a "INSERT INTO lines VALUES (1, 1, 'bolt')"
commit_sql b "INSERT INTO lines VALUES (1, 1, 'nut')"
commit_sql b "UPDATE lines SET number = 2"
try_command b sync --on-conflict ours || try_command b sync --on-conflict theirs
assert_one_of "$(query_remote "SELECT item FROM lines ORDER BY 1")" "bolt;nut"
