#!/usr/bin/env bash
# A renumbering of thousands of rows with equal cells conflicts with a concurrent update of one of them.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE seats (id INTEGER PRIMARY KEY, state TEXT);
  CREATE TABLE notes (id TEXT PRIMARY KEY, seat INTEGER REFERENCES seats ON UPDATE CASCADE)" \
  "$(render_series "$([ -n "${CONTROL:-}" ] && echo 100 || echo 3000)") INSERT INTO seats SELECT i, 'free' FROM series;
  INSERT INTO notes VALUES ('broken', 50)" a b
push_sql a "UPDATE seats SET id = id + 1"
commit_sql b "UPDATE seats SET state = 'closed' WHERE id = (SELECT seat FROM notes)"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT state FROM notes JOIN seats ON seat = seats.id")" "conflict: free" "ok: closed"
