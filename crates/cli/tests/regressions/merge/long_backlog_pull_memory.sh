#!/usr/bin/env bash
# A pull needs less than twice the memory for four times as many unpushed commits of 3 MB.
. "$(dirname "$0")/../common.sh"
require_programs /usr/bin/time
create_database "CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB)" "" a small large
push_sql a "INSERT INTO files VALUES (0, NULL)"

# measure_pull_kib CLONE COMMIT_COUNT
measure_pull_kib() {
  local index
  for index in $(seq "$2"); do commit_sql "$1" "INSERT INTO files VALUES ($index, randomblob(3000000))"; done
  measure_peak_kib "$1" pull || fail_setup "the pull of clone $1 failed"
}

small_kib=$(measure_pull_kib small 12)
large_kib=$(measure_pull_kib large "$([ -n "${CONTROL:-}" ] && echo 12 || echo 48)")
assert_ratio "peak KiB for 144 MB of commits / for 36 MB" "$large_kib" "$small_kib" 2
