# The revert of an edit is lost after a concurrent separation

## Who found it

The model tester of the fixes for separated rows.

## How it showed

The remote moved an edited row to another content key. The clone reverted the edit before it pulled, and the edited value stayed
without a conflict (`revert_of_edit_is_lost_after_concurrent_separation`).

## Cause

The separation retracts the edit and copies its value. The revert retracts the same edit, so the two agree.

## Fix

None yet. Pull before the revert, which is then refused.

## Attempts that failed

`revert` was made to require a pull after a push of the row's insert. That passed the script, but misses a separation by a merge into another branch
(`revert_on_branch_is_lost_after_concurrent_separation`), and is not included. No change of the merge was built. A conflict would have no write that `theirs` could undo, and an automatic update of the copy would count twice in
a `MERGE SUM` cell if two merges made it.

## Cost

None.

## Tests

Only the two scripts, which fail.
