# The revert of an edit is lost after a concurrent separation

Fixed by [the merge guard](../../decisions/merge-guard.md). A move conflicts with a concurrent retraction of its insert, and yields to it.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The model tester of the fixes for separated rows.

## How it showed

The remote moved an edited row to another content key. The clone reverted the edit before it pulled, and the edited value stayed
without a conflict (`revert_of_edit_is_lost_after_concurrent_separation`).

## Cause

The separation retracts the edit and copies its value. The revert retracts the same edit, so the two agree.

## Fix

Partial. `revert` is refused if the clone has pushed the edit and the row's insert but has not pulled them. After the pull it succeeds, or is
refused if the row has moved. The bug remains if a merge into another branch has moved the row (`revert_on_branch_is_lost_after_concurrent_separation`).

## Attempts that failed

No change of the merge was built. A conflict would have no write that `theirs` could undo, and an automatic update of the copy would count twice in
a `MERGE SUM` cell if two merges made it.

`revert` was made to refuse if another local branch had moved the row together with that update. That passed a test of the script's history, but it also refused
`copy_with_a_reverted_edit_yields_to_the_concurrent_copy_without_it`, where a second merge moves the row without the edit and the revert takes effect.
The two cannot be told apart at the time of the revert, so the change was dropped.

## Cost

Such a revert needs the remote, even if no row has moved.

## Tests

`revert_of_an_edit_requires_a_pull_if_the_remote_may_have_moved_its_row`, and the two scripts. The second fails.
