#!/usr/bin/env bash
# Promise (docs/guarantees.md): "equal read-modify-writes never count as one". docs/sql.md: "A search that found no row has read the cells
# of a row that the transaction then inserts there."
# Two clones each append a withdrawal of 10 with one INSERT ... SELECT from the last row. Both syncs succeed, and one withdrawal is lost.
# Cause: DmlPlan::find_insert_reads (sql/src/dml/plan.rs) logs the reads of an INSERT's own query only under REPLACE or DO UPDATE, and
# ReadTracker::record_write looks only at the scans of earlier statements.
# CONTROL=1 runs the same query in a statement of its own before the insert, which gives a conflict.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE ledger (id INTEGER PRIMARY KEY, balance INTEGER)" "INSERT INTO ledger VALUES (1, 100)" a b
query="SELECT id + 1, balance - 10 FROM ledger ORDER BY id DESC LIMIT 1"
for clone in a b; do ANABRANCH_AUTHOR=$clone commit_sql $clone "${CONTROL:+$query;} INSERT INTO ledger $query"; done
sync_clones a
assert_one_of "$(get_outcome b sync): $(query_remote "SELECT * FROM ledger")" "conflict: 1,100;2,90"
