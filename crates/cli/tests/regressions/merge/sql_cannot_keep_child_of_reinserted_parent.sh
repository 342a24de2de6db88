#!/usr/bin/env bash
# Assigning a conflicting reference the value that it has gives the child to the row that now has the key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE products (id INTEGER PRIMARY KEY, price INTEGER);
  CREATE TABLE orders (id INTEGER PRIMARY KEY, product INTEGER REFERENCES products)" "INSERT INTO products VALUES (1, 10)" a b
commit_sql a "DELETE FROM products"
push_sql a "INSERT INTO products VALUES (1, 11)"
commit_sql b "INSERT INTO orders VALUES (1, 1)"
try_command b sync || try_command b resolve --sql "UPDATE orders SET product = 1; UPDATE products SET price = 11${CONTROL:-}"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT price FROM orders, products")" "ok: 11${CONTROL:-}"
