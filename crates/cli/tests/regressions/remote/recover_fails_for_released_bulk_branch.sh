#!/usr/bin/env bash
# After a restore, `push --recover` delivers a lost branch with a bulk commit that an earlier release had synced.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
current_binary=$binary binary=$released_binary
row_count=10500; [ -z "${CONTROL:-}" ] || row_count=100
create_database "CREATE TABLE events (id INTEGER PRIMARY KEY)" "INSERT INTO events VALUES (0)" a b
run_command . backup "$cluster_url/a" backup
run_command b switch -c feature
commit_sql b "$(render_series $row_count) INSERT INTO events SELECT i FROM series"
push_sql b "INSERT INTO events VALUES (-1)"
stop_nodes TERM 1

binary=$current_binary
start_cluster
run_command a remote delete-database --id "$("$binary" -C a remote status --json | jq -r '.databases[0].id')"
run_command . restore backup "$cluster_url/a"
outcome=$(get_outcome b push --recover)
run_command . clone "$cluster_url/a" recovered --branch feature
assert_one_of "$outcome: $(query_rows recovered "SELECT count(*) FROM events")" "ok: $((row_count + 2))"
