#!/usr/bin/env bash
# Two equal rows do not become one if a subquery of an earlier transaction had found the greatest key.
# CONTROL=1 uses no subquery.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE ledger (id INTEGER PRIMARY KEY, amount INTEGER)" "INSERT INTO ledger VALUES (1, 100)" a b
query="SELECT coalesce((SELECT id FROM ledger ORDER BY id DESC LIMIT 1), 0) + 1"
[ -z "${CONTROL:-}" ] || query="SELECT id + 1 FROM ledger ORDER BY id DESC LIMIT 1"
for clone in a b; do commit_sql $clone "INSERT INTO ledger VALUES ($(query_rows $clone "$query"), -10)"; done
sync_clones a
assert_one_of "$(get_outcome b sync)" conflict
run_command b resolve --sql "UPDATE ledger SET amount = -10 WHERE id = 2; INSERT INTO ledger VALUES (3, -10)"
sync_clones b
assert_one_of "$(query_remote "SELECT sum(amount) FROM ledger")" 80
