# A child passed to a different row under the key of its deleted parent

## Who found it

A model that reviewed the rules of the token model. The model tester of the core found the variant with a revert.

## How it showed

One clone deleted the user `al` (Alice) and later inserted another `al` (Albert). A concurrent grant for Alice then belonged to
Albert. So did a child that a revert or a resolution restored, and a child of a row whose reverted delete `ours` restored.

## Cause

The check for reused keys knew key updates and conflicting inserts. After a delete and an insert, the foreign key found a parent.

## Fix

Such a reference is a `foreign_key` conflict if the inserted row differs from the deleted one in a column without a rule. A
cascaded child stays deleted if the losing side has since deleted its other parent, even if that key has a row again. References
that a remote has acknowledged, deletes of release 0.1.0 and the parts of a recovered history merge as before.

## Attempts that failed

The first version reported a conflict between the parts of a recovered history, and for a delete and an insert within one commit,
which are stored as two commits if they reset a counter. The history simulation showed that it missed a reference which a revert
restores.

The model tester of the fixes found two faults of the second version. `resolve --sql` could not keep the child with the new row, and
now does if it assigns the reference (merge/sql_cannot_keep_child_of_reinserted_parent.sh). A reload of a table without concurrent
commits was checked row by row, which is now skipped.

## Cost

The timeline has one more record for each table in which a commit deletes rows. A push reads those of the commits that it missed,
for each parent of a table that it writes. If there is one, each written child or parent takes a lookup. A node's index from
before this change lacks those records, so its deletes merge as before. A delete and an insert within one commit still merge as an
update.

## Tests

`child_conflicts_with_a_different_row_under_the_key_of_its_deleted_parent` and the tests after it in
crates/client/tests/client/replaced_parents.rs, the oracle of the history simulation, and the scripts
merge/child_passes_to_reinserted_parent.sh and merge/child_of_undeleted_row_attaches_to_winning_insert.sh. Two tests in
copied_rows.rs asserted the old rule, and now reinsert an equal row.
