#!/usr/bin/env bash
# On a branch that the backup lacks, `push --recover` creates it again from the last entry that it shares with a branch of the remote.
# With VARIANT=stacked, so does the first push of a branch whose source was deleted on the remote.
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
publish_migration a "$migration"
run_command a sync
stop_nodes TERM 1

binary=$current_binary
start_cluster
is_irreproducible() { "$binary" -C a remote status | grep -q irreproducible; }
[ -n "${CONTROL:-}" ] || wait_until 20 is_irreproducible || fail_setup "migration 2 is not listed as irreproducible"
run_command . backup "$cluster_url/a" backup
run_command a switch -c feature
push_sql a "INSERT INTO issues VALUES (3, 'eve', NULL)"
branch=feature
if [ "${VARIANT:-}" = stacked ]; then
  branch=stacked
  run_command a switch -c $branch
  run_command a remote delete-branch feature
  outcome=$(get_outcome a push)
else
  run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
  run_command . restore backup "$cluster_url/a"
  outcome=$(get_outcome a push --recover --upgrade)
fi
run_command . clone "$cluster_url/a" recovered --branch $branch
assert_one_of "$outcome: $(query_rows recovered "SELECT id FROM issues")" "ok: 1;2;3"
