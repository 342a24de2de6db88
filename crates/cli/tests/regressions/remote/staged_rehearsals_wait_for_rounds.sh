#!/usr/bin/env bash
# A staged version does not multiply the latency of ordinary pushes that need the disk. Needs `fleet`, and TMPDIR on a disk.
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
require_programs jq "${binary%/*}/fleet"
[ "$(stat -f -c %T .)" != tmpfs ] || { echo "requires a TMPDIR whose pages can be evicted"; exit 77; }
# measure_p99_ms NAME OPTION...: evicts the nodes' segments from the page cache every 5 s of the measurement.
measure_p99_ms() {
  local file
  mkdir "$1"
  "${binary%/*}/fleet" throughput --binary "$binary" --work-directory "$1" --rows 1200000 \
    --clones 3000 --connections 1500 --commits 8 --rate 1100 --version 1 --limit cache_mib=128 "${@:2}" &>"$1.log" &
  wait_until 200 grep -qs Pushing "$1.log" || fail_setup "fleet has not started: $(tail -n 1 "$1.log")"
  for _ in {1..5}; do
    for file in "$1"/*/cluster/node?/data/store/segments/*; do dd if="$file" iflag=nocache count=0 status=none; done
    sleep 5
  done 2>/dev/null
  wait $! || fail_setup "fleet failed: $(tail -n 1 "$1.log")"
  sed -n 's/^Ordinary pushes: .* p99 \([0-9]*\)\.[0-9] ms.*/\1/p' "$1.log"
}

option=--stage; [ -z "${CONTROL:-}" ] || option=
assert_ratio "p99 ms beside a staged version / without one" "$(measure_p99_ms tested $option)" "$(measure_p99_ms baseline)" 5 150
