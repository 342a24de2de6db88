# A row under a reused key retracted an update of the deleted row

## Who found it

[The test of the fixes of cursors, copies and claims](../../checks/testing-the-fixes-of-cursors-copies-and-claims.md), by a model.

## How it showed

A transaction incremented a row, added a child, deleted the row and inserted another one under its key. When that delete lost, the row returned without the increment, and no line listed that.

## Cause

The delete [divides the edits](child-of-transient-parent.md), so the increment is stashed, and [a later edit retracts what it undoes](undone-edit-around-cascade-conflicts.md). The search for undone updates compared cells by key alone.
The new row's cell equalled the committed one, so it counted as an undo.

## Fix

A cell undoes a stashed update only if the operation log traces its row to the same key. That also covers a new row that a later transaction corrects, and a row that has moved to the key.

## Attempts that failed

None. A test for the row's absence before the edit would have missed the later correction.

## Cost

One lookup in the operation log for each row with an undone cell. Not timed.

## Tests

`merge/restored_row_lacks_update_before_reinsert` and `row_under_a_reused_key_undoes_no_update_of_the_deleted_row`.
