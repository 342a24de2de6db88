#!/usr/bin/env bash
# Two equal rows with a key from a counter conflict, although the counter's first increment was rolled back and repeated.
# CONTROL=1 increments it only once.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE sequences (id INTEGER PRIMARY KEY, value INTEGER NOT NULL MERGE SUM);
  CREATE TABLE ledger (id INTEGER PRIMARY KEY, amount INTEGER)" "INSERT INTO sequences VALUES (1, 1)" a b
increment="UPDATE sequences SET value = value + 1"
first_attempt="SAVEPOINT attempt; $increment; ROLLBACK TO attempt;"; [ -z "${CONTROL:-}" ] || first_attempt=
for clone in a b; do commit_sql $clone "INSERT OR IGNORE INTO ledger SELECT value, -10 FROM sequences; $first_attempt $increment"; done
sync_clones a
assert_one_of "$(get_outcome b sync)" conflict
