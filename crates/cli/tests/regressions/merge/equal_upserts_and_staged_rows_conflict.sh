#!/usr/bin/env bash
# Equal upserts of a column with a merge rule join, and so do equal rows from a staging table, also if the key is a copied integer.
# CONTROL=1 writes the keys as literals.
. "$(dirname "$0")/../common.sh"
day=day id=id
[ -z "${CONTROL:-}" ] || day=7 id=5
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY, day INTEGER); CREATE TABLE totals (day INTEGER PRIMARY KEY, n INTEGER MERGE SUM);
  CREATE TABLE staging (id INTEGER, name TEXT); CREATE TABLE products (id INTEGER PRIMARY KEY, name TEXT)" \
  "INSERT INTO events VALUES (1, 7); INSERT INTO staging VALUES (5, 'bolt')" a b
sql="INSERT INTO totals SELECT $day, 1 FROM events WHERE id = 1 ON CONFLICT DO UPDATE SET n = n + 1; INSERT INTO products SELECT $id, name FROM staging"
push_sql a "$sql"
commit_sql b "$sql"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM totals, products")" "ok: 7,2,5,bolt"
