#!/usr/bin/env bash
# While the remote is down, `origin/main` has the commits that the remote acknowledged to this clone, or its use fails or warns.
# Promise: a fault may cost time, but never a right answer; reads never silently return missing data. No page documents a fallback.
# Cause: RevisionReader::check_out_remote_branch (client/src/revisions/checkout.rs) replaces `unavailable` with the store's mirror, without
# a warning. `push` does not advance that mirror. `merge origin/main` likewise prints "Already up to date" with status 0.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
run_command a branch feature
commit_sql a "INSERT INTO t VALUES (2)"
run_command a push
run_command a switch feature
[ -n "${CONTROL:-}" ] || stop_nodes KILL 1
export ANABRANCH_RETRY_TIMEOUT=1s
if "$binary" -C a export t --as-of origin/main >rows.csv 2>export.log && [ ! -s export.log ]; then
  assert_one_of "exported: $(tail -n +2 rows.csv | paste -sd ';')" "exported: 1;2"
fi
if "$binary" -C a merge origin/main 2>merge.log && [ ! -s merge.log ]; then
  assert_one_of "merged: $(query_rows a "SELECT id FROM t")" "merged: 1;2"
fi
