#!/usr/bin/env bash
# If `resolve --sql` keeps the other side's row under a key, our later updates of our own row do not apply to it.
# CONTROL=1 resolves with --theirs.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT, state TEXT)" \
  "INSERT INTO issues (id, title) VALUES (1, 'one'), (2, 'two')" a b

# assert_owned_row TITLE SQL: after `resolve --sql SQL` or its refusal, no row but TITLE has an owner.
assert_owned_row() {
  [ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync did not stop"
  [ -n "${CONTROL:-}" ] || try_command b resolve --sql "$2"
  assert_one_of "$(query_rows b "SELECT title FROM issues WHERE owner IS NOT NULL")" "$1" ""
  run_command b sync --on-conflict theirs
  push_sql b "UPDATE issues SET owner = NULL, state = 'new'"
  sync_clones a
}

push_sql a "UPDATE issues SET state = 'closed' WHERE title = 'one'"
commit_sql b "UPDATE issues SET id = -id; UPDATE issues SET id = 3 + id"
commit_sql b "UPDATE issues SET owner = 'bob' WHERE title = 'one'"
assert_owned_row one "UPDATE issues SET state = 'open'"

push_sql a "INSERT INTO issues (id, title) VALUES (3, 'theirs')"
commit_sql b "INSERT INTO issues (id, title) VALUES (3, 'ours')"
commit_sql b "UPDATE issues SET owner = 'bob' WHERE id = 3"
assert_owned_row ours "UPDATE issues SET state = 'open' WHERE id = 3"
