# A restored cascade replaced a later assignment

## Who found it

A model tester of the fixes.

## How it showed

One clone updated a user's key and then assigned a task to another user. A second clone, which had another branch, won with its own update of that key.
A later `ours` of the first clone undid that resolution, and the task returned to the first user without an error.

## Cause

The first resolution retracted both the cascade and the assignment. The second restored the cascade with its key update, but not the assignment, whose row no conflict named.

## Fix

The check of a resolution reports an `undone` conflict if a restored update gives a cell a value that neither side has, while a later update that one
side still has stays retracted. `resolve --sql` assigns the cell, and the side that the message names accepts the loss.

## Attempts that failed

None. Restoring the assignment automatically was not tried.

## Cost

`--on-conflict` stops in this case. Rows that a conflict has named and columns with a merge rule are not checked.

## Tests

`restored_cascade_that_replaces_a_later_assignment_is_reported` in `crates/client/tests/client/side_effects.rs`,
`merge/unrelated_branch_changes_result_of_ours` and `merge/branch_deletion_keeps_settled_commit_shared`.
