# A write returned although it had been reverted

## Who found it

The model tester of the fixes for [undone deletes](writes-behind-undone-deletes.md), which had caused it.

## How it showed

An increment lost to the delete of its row, and its author then reverted it. When that delete lost too, the increment returned
(`ours_restores_pulled_update_after_its_revert`). So did a reverted child.

## Cause

The revert of a retracted write recorded nothing, so the second resolution took the write for a mere loser of the first.

## Fix

The revert retracts a write again if only resolutions have retracted it. A write with two successive retractions does not return with its row
or its parent. The revert of that revert records a third retraction, which cancels the second. A commit's message tells whether it is a revert. No merge depends on that.

## Attempts that failed

A model tester broke the first version twice. It recorded no third retraction (`revert_of_revert_loses_half_of_transfer`). And a revert that won against
a concurrent resolution removed the whole restored row (`ours_for_revert_of_lost_update_deletes_restored_row`). It now retracts only the update.

## Cost

Such a revert now makes a commit that changes no row. It conflicts with a concurrent resolution that restores the write.

## Tests

`crates/client/tests/client/reverts.rs`.
