#!/usr/bin/env bash
# `ours` lists the other side's insert of our key as discarded, if that key includes a reference and our row has since moved.
# CONTROL=1 declares no foreign key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE orders (id INTEGER PRIMARY KEY);
  CREATE TABLE lines (order_id INTEGER $([ -n "${CONTROL:-}" ] || echo REFERENCES orders), number INTEGER, item TEXT, PRIMARY KEY (order_id, number))" \
  "INSERT INTO orders VALUES (1)" a b
push_sql a "INSERT INTO lines VALUES (1, 1, 'bolt')"
commit_sql b "INSERT INTO lines VALUES (1, 1, 'nut')"
commit_sql b "UPDATE lines SET number = 2"
require_discards b "lines 1 1" sync --on-conflict ours
push_sql b "INSERT INTO lines VALUES (1, 1, 'bolt')"
assert_one_of "$(query_remote "SELECT item FROM lines ORDER BY 1")" "bolt;nut"
