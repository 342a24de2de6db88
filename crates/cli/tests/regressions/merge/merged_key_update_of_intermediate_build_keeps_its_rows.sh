#!/usr/bin/env bash
# The build f550863 has merged an exchange of keys with a concurrent update. Those rows stay when a pull, a branch merge and a
# concurrent write evaluate that history again.
released_binary=$(realpath -m "$(dirname "${ANABRANCH_RELEASED_BINARY:-absent}")/../f550863/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires f550863 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, is_admin INTEGER, note TEXT)" \
  "INSERT INTO users (id, name) VALUES (5, 'Ann'), (6, 'Bob'), (7, 'Cy')" a b branched pending
run_command branched switch -c topic
for clone in branched pending; do commit_sql $clone "UPDATE users SET note = 'other' WHERE id = 7"; done
commit_sql b "UPDATE users SET id = 11 - id WHERE id < 7"
push_sql a "UPDATE users SET is_admin = 1 WHERE id = 5"
sync_clones b a
stop_nodes TERM 1

binary=$current_binary
start_cluster
query="SELECT * FROM users"
assert_one_of "$(query_remote "$query")" "5,Bob,1,;6,Ann,,;7,Cy,,"
push_sql a "UPDATE users SET note = 'first' WHERE id = 5"
push_sql b "UPDATE users SET name = 'Rob' WHERE id = 5"
expected="5,Rob,1,first;6,Ann,,;7,Cy,,other"
assert_one_of "$(get_outcome pending pull): $(query_rows pending "$query")" "ok: $expected"
run_command branched switch main
run_command branched pull
run_command branched switch topic
assert_one_of "$(get_outcome branched merge main): $(query_rows branched "$query")" "ok: $expected"
