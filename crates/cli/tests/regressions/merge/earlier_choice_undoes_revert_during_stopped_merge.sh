#!/usr/bin/env bash
# A revert that is made between two `resolve` commands stays in effect, or conflicts with the earlier choice.
# CONTROL=1 reverts before the first choice.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'one'), (2, 'two')" a b
push_sql a "UPDATE issues SET title = 'theirs'"
commit_sql b "DELETE FROM issues WHERE id = 1"
delete_id=$(get_head_id b)
commit_sql b "UPDATE issues SET title = 'ours' WHERE id = 2"
require_stop b "existence issues 1;cell issues 2"
[ -n "${CONTROL:-}" ] || run_command b resolve --ours issues 1
try_command b revert "$delete_id" || exit 0
try_command b resolve --ours issues 2
try_command b sync
assert_one_of "$(query_rows b "SELECT count(*) FROM issues WHERE id = 1")" 1
