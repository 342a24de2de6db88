#!/usr/bin/env bash
# A pull that resolves one conflict needs less than twice the memory for four times as many unpushed commits of 3 MB.
# Cause: a choice must tell the sides apart, so a series with a conflict is merged at once. CONTROL=1 has no conflict.
. "$(dirname "$0")/../common.sh"
require_programs /usr/bin/time
create_database "CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB)" "" a small large
push_sql a "INSERT INTO files VALUES ($([ -n "${CONTROL:-}" ] && echo 0 || echo 1), NULL)"

# measure_pull_kib CLONE COMMIT_COUNT
measure_pull_kib() {
  local index
  commit_sql "$1" "INSERT INTO files VALUES (1, x'00')"
  for index in $(seq 2 "$2"); do commit_sql "$1" "INSERT INTO files VALUES ($index, randomblob(3000000))"; done
  measure_peak_kib "$1" pull --on-conflict ours || fail_setup "the pull of clone $1 failed"
}

small_kib=$(measure_pull_kib small 12)
assert_ratio "peak KiB for 144 MB of commits / for 36 MB" "$(measure_pull_kib large 48)" "$small_kib" 2
