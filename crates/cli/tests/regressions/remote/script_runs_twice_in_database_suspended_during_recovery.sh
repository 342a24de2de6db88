#!/usr/bin/env bash
# A script whose reply was lost does not run again after `cluster recover` and `push --recover`, also if its database was suspended
# during the recovery, and was served again after the operator had put back the lost file.
# CONTROL=1 keeps the file.
script_directory=$(realpath "$(dirname "$0")")
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs python3
export ANABRANCH_DAEMON=off
initialize_cluster 3
set_node_limit checkpoint_entry_count 20
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, payload TEXT)" \
  "$(render_series 100000) INSERT INTO t SELECT i, 0, iif(i = 70000, '$marker', hex(randomblob(100))) FROM series" a
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" other
for id in {1..30}; do push_sql other "INSERT INTO t VALUES ($id)"; done
# The survivor needs the lost file to apply this push, which follows its checkpoint.
push_sql a "UPDATE t SET n = 1 WHERE id = 70001"
sleep 1
# A follower copies the bulk push into one segment of its own.
file=$(find $(list_marker_files remote) -size +20M | grep -v "^remote/node$(list_voters | head -n 1)/" | head -n 1)
[[ $file =~ ^remote/node([0-9])/data/store/ ]] || fail_setup "no segment has only the rows of the first database"
survivor=${BASH_REMATCH[1]}
stop_nodes KILL $survivor

python3 "$script_directory/../support/lost_reply_proxy.py" $((base_port + 7)) $((base_port + $(list_voters | head -n 1))) drops_replies &
wait_until 10 test -e proxy_ready || fail_setup "the proxy does not listen after 10 s"
run_command . clone "anabranch://127.0.0.1:$((base_port + 7))/a" b
touch drops_replies
outcome=$(get_outcome b sql "UPDATE t SET n = n + 1 WHERE id = 1" --commit increment --on-remote --retry-timeout 0s)
rm drops_replies
run_command b remote set-url origin "$cluster_url/a"
run_command a pull
[ "$outcome: $(query_rows a "SELECT n FROM t WHERE id = 1")" = "unavailable: 1" ] || fail_setup "the script has not run with a lost reply: $outcome"
stop_nodes KILL $(seq 3 | grep -v $survivor)

[ -n "${CONTROL:-}" ] || mv "$file" lost_segment
start_nodes $survivor
wait_until 30 try_command . cluster recover --config remote/node$survivor/config.toml --accept-data-loss || fail_setup "cluster recover failed"
push_sql other "INSERT INTO t VALUES (31)"
if [ -z "${CONTROL:-}" ]; then
  "$binary" remote status --url "$cluster_url" | grep "has suspended the database a " || fail_setup "the database is not suspended"
  stop_nodes TERM $survivor
  mv lost_segment "$file"
  start_nodes $survivor
fi
wait_until 60 try_command a push --recover || fail_setup "the database is not served again"
try_command b sync
run_command a sync
assert_one_of "$(query_rows a "SELECT n FROM t WHERE id = 1")" 1
