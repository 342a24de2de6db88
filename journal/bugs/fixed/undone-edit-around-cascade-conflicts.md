# A cell that one transaction changed and restored had a conflict

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it showed

One transaction set a cell, deleted a parent with an uncommitted child, and restored the cell. The sync stopped at another clone's write to that cell, and `ours` discarded
that write for the old value.

## Cause

[The delete divides the edits](child-of-transient-parent.md). A later edit normally retracts the stashed writes that it undoes, but the later parts of one transaction did not, so that the
delete would not retract the inserts of its children.

## Fix

Each part keeps the rows after its dividing statement, and the edits since those rows retract what they undo. One transaction now gives the writes that several would give.

## Cost

One more snapshot for each division, and one comparison of the edited rows. Not timed.

## Tests

`merge/undone_edit_around_cascade_conflicts` and `edit_that_is_undone_after_a_division_meets_no_concurrent_write`.
