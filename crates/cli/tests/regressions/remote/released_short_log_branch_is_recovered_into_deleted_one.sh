#!/usr/bin/env bash
# A branch without an ID is not recovered into a deleted branch that has its name in the backup, also by a clone whose log lacks
# its start, and also under another name. The hint delivers its rows.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (0)" a b
run_command a switch -c work
push_sql a "DELETE FROM t"
run_command . backup "$cluster_url/a" backup
run_command a remote delete-branch work
run_command b switch -c work
start_serve b
write_commits 1 260 1 "INSERT INTO t VALUES ({index})"
run_command . clone "$cluster_url/a" c --branch work
stop_nodes TERM 1

binary=$current_binary
start_cluster
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
try_command c push --recover
try_command c sync
assert_one_of "$(query_rows c "SELECT count(*), min(id) FROM t")" 261,0
run_command c switch -c renamed
try_command c push --recover && try_command c sync
assert_one_of "$(query_rows c "SELECT count(*), min(id) FROM t")" 261,0
"$binary" -C c sql "SELECT * FROM t WHERE id > 0" --format csv >rows.csv
run_command . clone "$cluster_url/a" d
run_command d import t rows.csv
run_command d commit -m import
run_command d sync
assert_one_of "$(query_remote "SELECT count(*) FROM t")" 261
