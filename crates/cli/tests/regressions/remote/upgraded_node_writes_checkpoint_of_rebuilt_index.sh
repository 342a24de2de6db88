#!/usr/bin/env bash
# A node that has rebuilt the write index of f550863 writes a checkpoint at once, and not after the regular 45 to 60 s.
fixture=$(realpath "$(dirname "$0")/../../fixtures/f550863.tar.gz")
. "$(dirname "$0")/../common.sh"
require_programs python3
tar -xzf "$fixture" || fail_setup "cannot unpack $fixture"
reserve_ports
sed -i -e '/^monitoring_address/d' -e "1i listen_address = \"127.0.0.1:$((base_port + 1))\"" \
  -e "1i monitoring_address = \"127.0.0.1:$((base_port + 2))\"" remote/node1/config.toml
start_nodes 1

count_checkpoints() {
  python3 -c 'import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())' \
    "http://127.0.0.1:$((base_port + 2))/metrics" 2>/dev/null | awk '/checkpoint_seconds_count/ { print $2 }'
}
has_checkpoint() { [[ $(count_checkpoints) = [1-9]* ]]; }
wait_until 30 has_checkpoint
assert_one_of "$(count_checkpoints)" 1 2
