#!/usr/bin/env bash
# A recovered migration of 0.1.0 that gives other rows is reported, also if the restored remote has accepted a new write.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-}" 2>/dev/null)
. "$(dirname "$0")/../common.sh"
[ -f "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, email TEXT);
  CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE profiles (id INTEGER PRIMARY KEY, address TEXT)" \
  "INSERT INTO issues VALUES (1, 'bob', NULL), (2, 'ada', NULL); INSERT INTO users VALUES (1, 'ada'), (2, 'bob');
  INSERT INTO profiles VALUES (1, 'ada@x'), (2, 'bob@x')" a
# 0.1.0 computes a wrong result for this join. The control's migration is reproducible.
migration="UPDATE issues SET email = profiles.address FROM users JOIN profiles USING (id) WHERE users.name = issues.owner"
[ -z "${CONTROL:-}" ] || migration="UPDATE issues SET email = owner"
run_command . backup "$cluster_url/a" backup
publish_migration a "$migration"
push_sql a "INSERT INTO issues VALUES (3, 'eve', 'eve@x')"
stop_nodes TERM 1

binary=$current_binary
start_cluster
query="SELECT email FROM issues"
former_rows=$(query_rows a "$query")
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
run_command . clone "$cluster_url/a" writer
push_sql writer "INSERT INTO users VALUES (9, 'zoe')"
if try_command a push --recover --upgrade; then
  assert_one_of "$(query_remote "$query")" "$former_rows"
  exit
fi
run_command a push --recover --upgrade
run_command a sync
assert_one_of "$("$binary" -C a diff before-recovery | grep -c ada@x)" 2
run_command a switch before-recovery
assert_one_of "$(query_rows a "$query"), remote: $(query_remote "$query")" "$former_rows, remote: bob@x;ada@x;eve@x"
