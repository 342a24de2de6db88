#!/usr/bin/env bash
# Promise (merging.md): when two branches that resolved one conflict are merged, "opposite resolutions conflict", and no
# concurrent write is lost silently.
# Cause: in a clone with another branch or uncommitted changes (has_unmerged_writes), `ours` retracts the other write
# instead of superseding it, and Choice::confirm_winner confirms nothing because the merge is_private. The two
# retractions merge without a conflict, so both acknowledged values are lost and the cell has its original value.
# CONTROL=1 resolves both branches in favor of the same value.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'original')" a b
commit_sql a "UPDATE issues SET title = 'from a'"
commit_sql b "UPDATE issues SET title = 'from b'"
run_command a branch release
run_command b switch -c release
sync_clones a b
run_command b switch main
run_command b sync --on-conflict ours
run_command a switch release
run_command a sync --on-conflict "$([ -n "${CONTROL:-}" ] && echo theirs || echo ours)"
assert_one_of "$(get_outcome b merge origin/release): $(query_rows b "SELECT title FROM issues")" \
  "conflict: from b" "ok: from b"
