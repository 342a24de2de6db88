#!/usr/bin/env bash
# A pull that resolves one cell against a late commit does not download that commit's whole version, which the store has collected.
# Cause: the clone's resolution amends the late commit, and the clone needs all rows of each version that it writes to.
# CONTROL=1 edits another row, so the pull has no conflict.
. "$(dirname "$0")/../common.sh"
export ANABRANCH_DAEMON=off
measure_store_kib() { du -sk store | cut -f 1; }
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, body TEXT)" \
  "$(render_series 20000) INSERT INTO t SELECT i, 'old', hex(randomblob(100)) FROM series" a late
run_command . clone "$cluster_url/a" b --store store
initial_kib=$(measure_store_kib)
commit_sql late "UPDATE t SET title = 'theirs' WHERE id = 1"
publish_migration a "ALTER TABLE t DROP COLUMN body"
run_command b sync --migrate
run_command b gc
[ $(($(measure_store_kib) * 10)) -lt "$initial_kib" ] || fail_setup "gc has kept over a tenth of the $initial_kib KiB of version 1"
run_command late sync --migrate
commit_sql b "UPDATE t SET title = 'ours' WHERE id = $((1 + ${CONTROL:-0}))"
run_command b pull --on-conflict ours
assert_one_of "$(query_rows b "SELECT count(*) FROM t WHERE title = 'ours'")" 1
assert_ratio "KiB of the store after the pull / with version 1" "$(measure_store_kib)" "$initial_kib" 0.25
