#!/usr/bin/env bash
# Release 0.1.0 gives a row another key and inserts a new row under the former one. A concurrent update or child of the moved row conflicts.
# A commit that updates a row and inserts a copy of its former cells still merges. CONTROL=1 makes the commits after the upgrade.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER);
  CREATE TABLE grants (id INTEGER PRIMARY KEY, user INTEGER REFERENCES users)" "INSERT INTO users (id, name) VALUES (5, 'Ann'), (6, 'Bob')" a moving copying child
commit_edits() {
  commit_sql moving "UPDATE users SET id = 7 WHERE id = 5; INSERT INTO users (id, name) VALUES (5, 'Cy')"
  commit_sql copying "UPDATE users SET name = 'Rob' WHERE id = 6; INSERT INTO users (id, name) VALUES (8, 'Bob')"
}
[ -n "${CONTROL:-}" ] || commit_edits
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -z "${CONTROL:-}" ] || commit_edits
push_sql a "UPDATE users SET is_admin = 1"
commit_sql child "INSERT INTO grants VALUES (1, 5)"
query="SELECT * FROM users"
assert_one_of "$(get_outcome copying sync): $(query_remote "$query")" "ok: 5,Ann,1;6,Rob,1;8,Bob,"
assert_one_of "$(get_outcome moving sync): $(query_remote "$query")" "conflict: 5,Ann,1;6,Rob,1;8,Bob,"
run_command moving resolve --ours
assert_one_of "$(get_outcome moving sync): $(query_remote "$query")" "ok: 5,Cy,;6,Rob,1;7,Ann,;8,Bob,"
assert_one_of "$(get_outcome child sync)" conflict
