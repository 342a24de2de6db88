#!/usr/bin/env bash
# A new child conflicts with the reload of its parent without a primary key, and can be given to the new row, also if a commit
# of more than 10,000 rows has replaced the table's rows. CONTROL=1 reloads 100 rows.
. "$(dirname "$0")/../common.sh"
row_count=10100; [ -z "${CONTROL:-}" ] || row_count=100
create_database "CREATE TABLE users (login TEXT UNIQUE, name TEXT);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users (login))" "INSERT INTO users VALUES ('al', 'Alice')" a b
commit_sql b "INSERT INTO grants VALUES (1, 'al')"
commit_sql a "DELETE FROM users"
commit_sql a "INSERT INTO users VALUES ('al', 'Alice'); $(render_series $row_count) INSERT INTO users SELECT 'u' || i, '' FROM series"
push_sql a "DELETE FROM users; INSERT INTO users VALUES ('al', 'Ali')"
require_stop b "foreign_key grants 1"
run_command b resolve --sql "UPDATE grants SET holder = 'al'"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT name FROM grants JOIN users ON login = holder")" "ok: Ali"
