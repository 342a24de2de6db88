#!/usr/bin/env bash
# Under ON DUPLICATE KEEP, a child that is added between push and pull does not pass to the identical row of another clone.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE orders (id UUID, item TEXT, CONTENT KEY id ON DUPLICATE KEEP);
  CREATE TABLE payments (id INTEGER PRIMARY KEY, order_id UUID REFERENCES orders)" "" a b
push_sql a "INSERT INTO orders (item) VALUES ('tea'); INSERT INTO payments SELECT 1, id FROM orders"
commit_sql b "INSERT INTO orders (item) VALUES ('tea')"
run_command b push
[ -z "${CONTROL:-}" ] || run_command b pull
commit_sql b "INSERT INTO payments SELECT 2, id FROM orders WHERE id NOT IN (SELECT order_id FROM payments)"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT count(*), count(DISTINCT order_id) FROM payments")" "ok: 2,2" "conflict: 1,1"
