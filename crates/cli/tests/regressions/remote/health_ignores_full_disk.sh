#!/usr/bin/env bash
# `/health` returns 503 with the reason while the node's disk is full, and 200 again once it has room.
if [ -z "${HAS_MOUNT_NAMESPACE:-}" ]; then
  for options in -m -rm; do unshare $options true 2>/dev/null && HAS_MOUNT_NAMESPACE=1 exec unshare $options "$0"; done
  echo "requires a mount namespace"; exit 77
fi
. "$(dirname "$0")/../common.sh"
require_idle_machine
require_programs curl
trap 'exit_status=$?; umount -l remote/node1/data; (exit $exit_status); remove_work_directory' EXIT
initialize_cluster 1
sed -i "s/^monitoring_address = .*/monitoring_address = \"127.0.0.1:$((base_port + 9))\"/" remote/node1/config.toml
cp -a remote/node1/data initial_data
mount -t tmpfs -o size=300m none remote/node1/data || { echo "requires tmpfs"; exit 77; }
cp -a initial_data/. remote/node1/data
start_cluster
get_status() { curl --noproxy '*' -s -o health.txt -w '%{http_code}' "http://127.0.0.1:$((base_port + 9))/health"; }
has_status() { [ "$(get_status)" = "$1" ]; }

if [ -z "${CONTROL:-}" ]; then
  cat /dev/zero >remote/node1/data/filler 2>/dev/null
  wait_until 15 has_status 503
  assert_one_of "$(get_status): $(grep -o 'disk has less than' health.txt)" "503: disk has less than"
  rm remote/node1/data/filler
fi
wait_until 15 has_status 200
assert_one_of "$(get_status)" 200
