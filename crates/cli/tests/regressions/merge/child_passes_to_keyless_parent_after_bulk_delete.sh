#!/usr/bin/env bash
# A concurrent child does not pass to a different row that takes its UNIQUE value in a table without a primary key,
# also if its parent was deleted in a change of more than 10,000 rows. CONTROL=1 deletes 20 rows.
. "$(dirname "$0")/../common.sh"
row_count=20000; [ -z "${CONTROL:-}" ] || row_count=20
create_database "CREATE TABLE users (login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" \
  "$(render_series $row_count) INSERT INTO users SELECT 'user' || i, 'Alice' FROM series" a b
commit_sql a "DELETE FROM users"
push_sql a "INSERT INTO users VALUES ('user1', 'Albert')"
commit_sql b "INSERT INTO grants VALUES (1, 'user1')"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM grants JOIN users ON holder = login")" "conflict: "
