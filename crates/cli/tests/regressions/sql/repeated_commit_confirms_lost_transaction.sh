#!/usr/bin/env bash
# A COMMIT that is repeated after Unavailable, as its hint says, stores the transaction's rows or fails.
. "$(dirname "$0")/../common.sh"
require_example library_commit_outcomes
create_local_database "CREATE TABLE labels (id INTEGER PRIMARY KEY)" "INSERT INTO labels VALUES (1)"
outcome=$("$example" a lock_timeout) || fail_setup "$example failed"
assert_one_of "$outcome: $(query_rows a "SELECT id FROM labels")" "committed: 1;2" "failed: 1"
