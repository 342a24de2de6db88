#!/usr/bin/env bash
# The push of one child needs little memory on the node, although it has missed 1,000 key updates of its parent.
. "$(dirname "$0")/../common.sh"
get_peak_kib() { awk '/VmHWM/ { print $2 }' "/proc/${node_process_ids[1]}/status"; }
create_database "CREATE TABLE lists (position INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE cards (id INTEGER PRIMARY KEY, list TEXT REFERENCES lists (name))" "INSERT INTO lists VALUES (1, 'open'), (2, 'done')" a b
start_serve a
write_commits 1 1000 200 "UPDATE lists SET position = 3 - position"
[ -z "${CONTROL:-}" ] || sync_clones b
commit_sql b "INSERT INTO cards VALUES (1, 'open')"
initial_kib=$(get_peak_kib)
run_command b push
assert_ratio "peak memory of the node after / before the push" "$(get_peak_kib)" "$initial_kib" 4
