#!/usr/bin/env bash
# Promise (CHANGELOG.md, step 2): "a client or node that meets another version fails with `unsupported_format`".
# An upgraded node whose peers still run the earlier release names no protocol version, neither in its log nor at /health. It
# reports that it waits for voters, and recommends `cluster recover`, although those voters are up and accept pushes.
# Cause: run_probe_round (consensus/src/recovery/probe.rs) logs every failed probe at the debug level and counts that peer as silent.
# CONTROL=1 upgrades all nodes. ANABRANCH_RELEASED_BINARY is d29060c or f550863.
released_binary=$(realpath -m "${ANABRANCH_RELEASED_BINARY:-absent}")
. "$(dirname "$0")/../common.sh"
require_idle_machine
[ -x "$released_binary" ] || { echo "requires ANABRANCH_RELEASED_BINARY"; exit 77; }
require_programs curl
current_binary=$binary binary=$released_binary
initialize_cluster 3
sed -i "s/^monitoring_address = .*/monitoring_address = \"127.0.0.1:$((base_port + 9))\"/" remote/node1/config.toml
start_cluster
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
stop_nodes TERM 1 2 3
[ -z "${CONTROL:-}" ] || binary=$current_binary
start_nodes 2 3
binary=$current_binary
start_nodes 1
is_serving_or_explained() {
  curl --noproxy '*' -s -o health.txt -w '%{http_code}' "http://127.0.0.1:$((base_port + 9))/health" | grep -q 200 || grep -qs 'protocol version' node1.log health.txt
}
outcome=explained
wait_until 15 is_serving_or_explained || outcome=$(<health.txt)
assert_one_of "$outcome" explained
