#!/usr/bin/env bash
# After a statement has failed in a transaction, the library's COMMIT stores the earlier rows or returns an error.
. "$(dirname "$0")/../common.sh"
require_example library_commit_outcomes
create_local_database "CREATE TABLE labels (id INTEGER PRIMARY KEY)" "INSERT INTO labels VALUES (1)"
outcome=$("$example" a failed_statement) || fail_setup "$example failed"
assert_one_of "$outcome: $(query_rows a "SELECT id FROM labels")" "committed: 1;2" "failed: 1"
