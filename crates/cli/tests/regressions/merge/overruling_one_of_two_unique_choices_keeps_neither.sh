#!/usr/bin/env bash
# Promise (merging.md): opposite resolutions conflict, and with `--ours` our conflicting writes stand.
# Two resolutions agree about one UNIQUE value and disagree about another. Neither row keeps the second.
# CONTROL=1 creates the branch before the sync, which then confirms its winners.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, slug TEXT UNIQUE)" "INSERT INTO issues (id) VALUES (1), (2), (3), (4)" a b
push_sql a "UPDATE issues SET slug = 's' WHERE id = 1; UPDATE issues SET slug = 't' WHERE id = 3"
commit_sql b "UPDATE issues SET slug = 's' WHERE id = 2; UPDATE issues SET slug = 't' WHERE id = 4"
their_id=$(get_head_id a) our_id=$(get_head_id b)
[ -z "${CONTROL:-}" ] || run_command b branch feature
run_command b sync --on-conflict theirs
[ -n "${CONTROL:-}" ] || run_command b branch feature "$our_id"
run_command b switch feature
[ "$(get_outcome b merge "$their_id")" = conflict ] || fail_setup "the merge has no conflict"
try_command b resolve --theirs issues 3 || true
run_command b resolve --ours
run_command b switch main
run_command b merge feature --on-conflict ours
assert_one_of "$(query_rows b "SELECT id, slug FROM issues WHERE slug IS NOT NULL ORDER BY id")" "1,s;3,t"
