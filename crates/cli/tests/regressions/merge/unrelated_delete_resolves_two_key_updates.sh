#!/usr/bin/env bash
# A delete of another row in resolve --sql does not resolve the conflict of two updates of one key.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)" "INSERT INTO issues VALUES (1, 'moved'), (2, 'common')" a b
push_sql a "UPDATE issues SET id = 7 WHERE id = 1; INSERT INTO issues VALUES (9, 'new')"
commit_sql b "UPDATE issues SET id = 8 WHERE id = 1"
[ "$(get_outcome b sync)" = conflict ] || fail_setup "the sync has no conflict"
try_command b resolve --sql "DELETE FROM issues WHERE id = $([ -n "${CONTROL:-}" ] && echo 2 || echo 9)"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT id FROM issues WHERE title = 'moved'")" "conflict: 7"
