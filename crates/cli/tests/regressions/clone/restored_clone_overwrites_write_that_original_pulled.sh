#!/usr/bin/env bash
# A clone that is restored with an uncommitted insert conflicts with a third clone's write that it has never pulled.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT)" "INSERT INTO issues VALUES (1, NULL)" a b
run_command a sql "INSERT INTO issues VALUES (2, NULL)"
[ -z "${CONTROL:-}" ] || run_command a commit -m edit
cp -a a backup
[ "$(try_claim b "UPDATE issues SET owner = 'bob' WHERE id = 1 AND owner IS NULL")" = ok ] || fail_setup "the first claim failed"
run_command a pull
run_command a commit -m edit
sync_clones a
rm -r a && cp -a backup a
commit_sql a "UPDATE issues SET owner = 'ada' WHERE id = 1 AND owner IS NULL"
assert_one_of "$(get_outcome a sync): $(query_remote "SELECT owner FROM issues WHERE id = 1")" "conflict: bob"
