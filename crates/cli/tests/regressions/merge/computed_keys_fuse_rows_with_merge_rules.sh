#!/usr/bin/env bash
# Two different rows whose key one statement computed with `max(id) + 1` do not become one, also if their columns have merge rules.
# CONTROL=1 leaves out the rule.
. "$(dirname "$0")/../common.sh"
[ -n "${CONTROL:-}" ] && rule= || rule="MERGE LATEST"
create_database "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT $rule)" "INSERT INTO notes VALUES (1, 'first')" a b
push_sql a "INSERT INTO notes SELECT max(id) + 1, 'from a' FROM notes"
commit_sql b "INSERT INTO notes SELECT max(id) + 1, 'from b' FROM notes"
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT body FROM notes WHERE id > 1 ORDER BY body")" "conflict: from a" "ok: from a;from b"
