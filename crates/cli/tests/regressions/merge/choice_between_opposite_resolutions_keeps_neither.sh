#!/usr/bin/env bash
# Promise (merging.md): opposite resolutions conflict, and with `--ours` our conflicting writes stand.
# Cause: the resolution of a sync confirms no winner (is_private), so only one of the two writes is disputed.
# Sides::list_decisive_writes then keeps only the disputed write, also without a merge rule. The losing value is
# retracted, but the loser's retraction of the winning value is not undone: the cell returns to its original value.
# CONTROL=1 resolves main with `merge origin/main`, which confirms its winner, instead of with `sync`.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'original')" a b
push_sql a "UPDATE issues SET title = 'from a'"
commit_sql b "UPDATE issues SET title = 'from b'"
run_command b switch -c feature
run_command b merge origin/main --on-conflict ours
run_command b switch main
[ -z "${CONTROL:-}" ] || run_command b merge origin/main --on-conflict theirs
run_command b sync --on-conflict theirs
run_command b merge feature --on-conflict ours
run_command b sync
assert_one_of "$(query_remote "SELECT title FROM issues")" "from a"
