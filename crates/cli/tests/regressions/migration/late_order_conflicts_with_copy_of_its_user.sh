#!/usr/bin/env bash
# Promise (merging.md): a late commit merges with a newer write to another cell of a copy that keeps its source row.
# Cause (60732367): in a query with a window, append_source_keys replaces the user, who supplies the key, by the latest order.
# A late order is then a false conflict, and `theirs` drops one of two compatible writes. CONTROL=1 updates the existing order.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE orders (id INTEGER PRIMARY KEY, user_id INTEGER, amount INTEGER)" \
  "INSERT INTO users VALUES (1, 'Ann'); INSERT INTO orders VALUES (1, 1, 10)" a b
if [ -z "${CONTROL:-}" ]; then commit_sql b "INSERT INTO orders VALUES (2, 1, 20)"; else commit_sql b "UPDATE orders SET amount = 20"; fi
publish_migration a "CREATE TABLE customers (id INTEGER PRIMARY KEY, name TEXT, last_amount INTEGER, phone TEXT);
  INSERT INTO customers (id, name, last_amount) SELECT id, name, amount FROM (SELECT users.id, name, amount,
  row_number() OVER (PARTITION BY users.id ORDER BY orders.id DESC) AS number FROM users LEFT JOIN orders ON user_id = users.id) WHERE number = 1"
push_sql a "UPDATE customers SET phone = 'phone of Ann'"
assert_one_of "$(deliver_commits b --on-conflict theirs): $(query_remote "SELECT * FROM customers")" "ok: 1,Ann,20,phone of Ann"
