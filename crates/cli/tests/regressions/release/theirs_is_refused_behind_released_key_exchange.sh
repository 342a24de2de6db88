#!/usr/bin/env bash
# `sync --on-conflict theirs` finishes if the remote has a key exchange by 0.2.0 and a later key change of one of its rows.
# CONTROL=1 makes the exchange after the upgrade.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}/../../96a49a3/anabranch")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires 96a49a3 beside ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT REFERENCES users (name) ON UPDATE CASCADE)" \
  "INSERT INTO users VALUES (1, 'ada'), (2, 'bob'); INSERT INTO issues VALUES (7, 'bob')" a b
[ -n "${CONTROL:-}" ] || push_sql a "UPDATE users SET id = 3 - id"
stop_nodes TERM 1

binary=$current_binary
start_cluster
[ -z "${CONTROL:-}" ] || push_sql a "UPDATE users SET id = 3 - id"
push_sql a "UPDATE users SET id = 3 WHERE name = 'bob'"
commit_sql b "UPDATE users SET name = 'robert' WHERE name = 'bob'"
assert_one_of "$(get_outcome b sync --on-conflict theirs): $(query_rows b "SELECT users.id, name FROM issues JOIN users ON name = owner")" "ok: 3,bob"
