#!/usr/bin/env bash
# An unpushed renumbering by release 0.1.0 that is stored as a bulk write conflicts with a concurrent write to one of its rows.
# A bulk update of cells merges with that write.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER)" \
  "$(render_series 12000) INSERT INTO users (id, name) SELECT i, 'user ' || i FROM series" a keys cells
commit_sql keys "UPDATE users SET id = 12001 - id"
commit_sql cells "UPDATE users SET name = 'member ' || id"
stop_nodes TERM 1

binary=$current_binary
start_cluster
query="SELECT id, name FROM users WHERE is_admin"
push_sql a "UPDATE users SET is_admin = 1 WHERE name = 'user 5'"
assert_one_of "$(get_outcome keys sync): $(query_remote "$query")" "conflict: 5,user 5"
assert_one_of "$(get_outcome keys sync --on-conflict theirs): $(query_remote "SELECT count(*) FROM users WHERE name = 'user ' || id")" "ok: 12000"
assert_one_of "$(get_outcome cells sync): $(query_remote "$query")" "ok: 5,member 5"
