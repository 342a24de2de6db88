#!/usr/bin/env bash
# A rollout at 555 commits a second, whose leader is killed once the nodes have built the rekey, makes both switches and fails no sync. Needs `fleet`.
# The limits detect repeated builds, continual or absent collections, and a peak size of more than twice today's.
# They detect neither a late switch nor a collector that is only somewhat worse. See journal/checks/rollout-at-833-commits-a-second.md.
. "$(dirname "$0")/../common.sh"
require_idle_machine exclusive
require_programs jq "${binary%/*}/fleet"

"${binary%/*}/fleet" --json --binary "$binary" --work-directory . --rows 1200000 --clones 34 --stores 2 --rate 10000 \
  --simulated-clones 3400 --background-rate 1990000 --duration 60 --steady 12 --build-time 10 --kill-leader-after-build >report.json
status=$?
jq -ce '{store_peaks, node_peaks, node_jobs, commits_per_hour}' report.json || fail_setup "fleet ended with status $status and no report"
assert_report() { echo "$1"; assert_one_of "$(jq "$2" report.json)" true; }

assert_one_of "status $status" "status 0"
assert_report "No sync fails" '.failed_sync_count == 0 and .simulated_sync.max_ms != null'
assert_report "The load is at least half of the planned one" '.commits_per_hour > 1000000'
assert_report "The remote switches to both versions" '[.node_jobs.upgrades[].version] == [2, 3]'
# The expected counts are 4 and 3, because the restarted node logs its result again.
assert_report "The nodes do not repeat their builds" \
  '[.node_jobs.upgrades[].build_seconds | flatten | length] | .[0] <= 6 and .[1] <= 5'
assert_report "The nodes collect garbage, but not continually" '.node_jobs.collection_counts | add >= 2 and max <= 30'
assert_report "Nodes stay within their bound" '[.node_peaks[].peak_bytes] | length == 3 and max <= 2000e6'
assert_report "The store without the administrator stays within its bound" '.store_peaks[1].peak_bytes | 0 < . and . <= 2000e6'
