# A NULL that had won a conflict outlived its delete

## Who found it

The token model, as property 4.

## How it showed

`ON DELETE SET NULL` conflicted with an assignment, and won by `sync --on-conflict ours`. A later resolution restored the parent, but the reference stayed NULL.

## Cause

In a sync, `ours` writes its value again. That write belongs to the resolution, so nothing relates it to the delete.

## Fix

If the winning write can be an `ON DELETE` action, `ours` retracts the losing write instead, as it does in a branch merge.

## Attempts that failed

The first version took any write to the parent's table for a cause. A model tester then got a false conflict with a third clone's equal assignment
(`equal_assignment_conflicts_after_ours_retracts`). That remains possible if the commit deletes a parent and sets the reference to NULL.

It also covered `ON UPDATE CASCADE`. When that key update lost later, the retracted assignment did not return, where the choice had been refused before
(`ours_loses_own_assignment_to_undone_cascade`). Such a cascade is written again, as it was.

## Cost

A concurrent revert of the losing write merges with that retraction, where it conflicted before. No format and no merge rule changed.

## Tests

`null_that_won_a_conflict_ends_with_its_delete`.
