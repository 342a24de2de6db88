#!/usr/bin/env bash
# `diff` across an irreproducible migration of 0.1.0 reports no change that no commit made, or is refused.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, email TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE profiles (id INTEGER PRIMARY KEY, address TEXT)" \
  "INSERT INTO issues VALUES (1, 'bob', NULL), (2, 'ada', NULL); INSERT INTO users VALUES (1, 'ada'), (2, 'bob');
  INSERT INTO profiles VALUES (1, 'ada@x'), (2, 'bob@x')" a
first_id=$(get_head_id a)
# 0.1.0 computes a wrong result for USING. The control uses ON.
condition="USING (id)"
[ -z "${CONTROL:-}" ] || condition="ON profiles.id = users.id"
publish_migration a "UPDATE issues SET email = profiles.address FROM users JOIN profiles $condition WHERE users.name = issues.owner"
push_sql a "INSERT INTO users VALUES (3, 'eve')"
run_command . backup "$cluster_url/a" backup
stop_nodes KILL 1
rm -r remote

binary=$current_binary
initialize_cluster 1
start_cluster
run_command . restore backup "$cluster_url/a"
is_marked() { "$binary" remote status --url "$cluster_url" | grep -q irreproducible; }
[ -n "${CONTROL:-}" ] || wait_until 20 is_marked || fail_setup "migration 2 is not listed as irreproducible after 20 s"
run_command . clone "$cluster_url/a" b
try_command b diff "$first_id" HEAD || exit 0
assert_one_of "$("$binary" -C b diff "$first_id" HEAD --json | jq -r '[.changes[].table] | join(";")')" users
