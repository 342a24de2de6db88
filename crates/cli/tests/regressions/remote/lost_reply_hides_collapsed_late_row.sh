#!/usr/bin/env bash
# Promise (CHANGELOG): `push` and `sync` list the late rows that `ON DUPLICATE COLLAPSE` drops, also if one reply is lost.
# CONTROL=1 loses no reply.
script_directory=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3 jq
initialize_cluster 1
sed -i "/^address = /a listen_address = \"127.0.0.1:$((base_port + 2))\"" remote/node1/config.toml
python3 "$script_directory/../support/lost_reply_proxy.py" $((base_port + 1)) $((base_port + 2)) lose_replies &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen"
start_cluster
create_database "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT, note TEXT)" "" a b c
publish_migration a "ALTER TABLE events REKEY id FROM (kind) ON DUPLICATE COLLAPSE"
commit_sql b "INSERT INTO events VALUES ('e1', 'opened', 'first')"
commit_sql c "INSERT INTO events VALUES ('e2', 'opened', 'second')"
run_command c migrate
[ "$(deliver_commits b)" = ok ] || fail_setup "b cannot deliver its commit"
[ -n "${CONTROL:-}" ] || touch lose_replies
reported_count=$("$binary" --json -C c sync | jq '.error.code // (.dropped_rows | length)')
rm -f lose_replies
assert_one_of "rows: $(query_remote "SELECT count(*) FROM events"), reported drops: $reported_count" "rows: 1, reported drops: 1"
