#!/usr/bin/env bash
# Promise (merging.md): a late commit that gives a copy to another row conflicts with a newer write to that copy.
# Cause (60732367): with LIMIT or a window, append_source_keys replaces the looked-up row, which supplies every copied cell, by the referring row.
# CONTROL=1 replaces the order instead of assigning it to Bob.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE orders (id INTEGER PRIMARY KEY, user_id INTEGER, amount INTEGER)" \
  "INSERT INTO users VALUES (1, 'Ann'), (2, 'Bob'); INSERT INTO orders VALUES (1, 1, 10)" a b
if [ -z "${CONTROL:-}" ]; then commit_sql b "UPDATE orders SET user_id = 2"; else commit_sql b "DELETE FROM orders; INSERT INTO orders VALUES (2, 2, 10)"; fi
publish_migration a "CREATE TABLE top_customer (id INTEGER PRIMARY KEY, name TEXT, phone TEXT);
  INSERT INTO top_customer (id, name) SELECT 1, name FROM orders JOIN users ON users.id = user_id ORDER BY amount DESC, orders.id LIMIT 1"
push_sql a "UPDATE top_customer SET phone = 'phone of Ann'"
assert_one_of "$(deliver_commits b): $(query_remote "SELECT name, phone FROM top_customer")" "conflict: Ann,phone of Ann"
