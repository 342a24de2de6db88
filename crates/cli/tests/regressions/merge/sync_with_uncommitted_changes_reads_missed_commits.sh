#!/usr/bin/env bash
# A pull with an uncommitted change takes at most twice the instructions after 2,000 missed commits that it takes after 100, if its store has them.
# CONTROL=1 has no uncommitted change.
. "$(dirname "$0")/../common.sh"
require_programs valgrind
export ANABRANCH_DAEMON=off
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" "INSERT INTO t VALUES (0, 0)" a
for clone in current far; do run_command . clone "$cluster_url/a" $clone --store store; done
start_serve a
write_commits 1 1900 100 "INSERT INTO t VALUES ({index}, 0)"
run_command . clone "$cluster_url/a" near --store store
write_commits 1901 2000 100 "INSERT INTO t VALUES ({index}, 0)"
sync_clones current
for clone in far near; do [ -n "${CONTROL:-}" ] || run_command $clone sql "UPDATE t SET n = 1 WHERE id = 0"; done
assert_ratio "instructions after 2,000 missed commits / after 100" "$(count_instructions far sync)" "$(count_instructions near sync)" 2
