#!/usr/bin/env bash
# A migration that the remote has published succeeds on the same rows in every clone.
. "$(dirname "$0")/../common.sh"
# The sum for product 50 fits in primary key order, and overflows in the order of the index offers_shop.
last_amount=$([ -n "${CONTROL:-}" ] && echo 0 || echo 1)
create_database "CREATE TABLE products (id INTEGER PRIMARY KEY, shop INTEGER, kind INTEGER, total INTEGER);
  CREATE TABLE offers (id INTEGER PRIMARY KEY, shop INTEGER, kind INTEGER, priority INTEGER, amount INTEGER);
  CREATE INDEX offers_shop ON offers (shop, priority)" \
  "$(render_series 500) INSERT INTO products SELECT i - 1, (i - 1) % 10, (i - 1) / 10, NULL FROM series;
  INSERT INTO offers SELECT id, shop, kind, -id, 0 FROM products;
  INSERT INTO offers VALUES (1001, 0, 5, 3, -5), (1002, 0, 5, 2, 9223372036854775807), (1003, 0, 5, 1, $last_amount)" a b
outcome=$(try_migration a "UPDATE products SET total =
  (SELECT sum(amount) FROM offers WHERE offers.shop = products.shop AND offers.kind = products.kind)")
if [ "$outcome" = ok ]; then
  run_command a push --upgrade --stage
  # Only the first 20 rows of a batch use the index. This delete moves product 50 among them.
  push_sql b "DELETE FROM products WHERE id < 45"
  outcome=$(get_outcome a push --upgrade)
fi
if [ "$outcome" = ok ]; then
  "$binary" -C b migrate 2>&1 | tee migrate.log
  outcome="diverged_count=$(grep -c diverged migrate.log)"
fi
assert_one_of "$outcome" diverged_count=0
