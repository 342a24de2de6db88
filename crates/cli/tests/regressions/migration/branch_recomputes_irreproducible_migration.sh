#!/usr/bin/env bash
# After `migrate --from-branch origin/main` and `merge origin/main`, a branch has the rows that main stores for an irreproducible migration, or a command is refused.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, email TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE profiles (id INTEGER PRIMARY KEY, address TEXT)" \
  "INSERT INTO issues VALUES (1, 'bob', NULL), (2, 'ada', NULL); INSERT INTO users VALUES (1, 'ada'), (2, 'bob');
  INSERT INTO profiles VALUES (1, 'ada@x'), (2, 'bob@x')" a
run_command . clone "$cluster_url/a" b
run_command b switch -c task
commit_sql b "INSERT INTO users VALUES (4, 'cy')"
run_command b push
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
try_command b migrate --from-branch origin/main || exit 0
try_command b merge origin/main || exit 0
assert_one_of "$(query_rows b "SELECT id, email FROM issues")" "$(query_remote "SELECT id, email FROM issues")"
