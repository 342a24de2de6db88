#!/usr/bin/env bash
# After a forced retirement, the error of a lazy clone names the commit that keeps its uncommitted changes.
# Promise: undeliverable work stays on a branch, and the command fails once with an error that lists its commits.
# Cause: the list was made before the uncommitted changes became a commit, so the error reported 0 commits.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER)" "INSERT INTO t VALUES (1, 0)" a
run_command . clone "$cluster_url/a" b --lazy
run_command b sql "UPDATE t SET v = 1" ${CONTROL:+--commit edit}
publish_migration a "ALTER TABLE t ADD COLUMN w INTEGER"
run_command a remote retire-version 1 --force
message=$(run_in_process "$binary" -C b sync --migrate --json | jq -r .error.message)
echo "$message"
assert_one_of "${message%% *} listed; kept: $("$binary" -C b show retired-version-1 --json | jq -c '.changes[0].after')" '1 listed; kept: {"v":1}'
