# A write returned although it had been reverted

## Who found it

The model tester of the fixes for [undone deletes](bug-writes-behind-undone-deletes.md), which had caused it.

## How it showed

An increment lost to the delete of its row, and its author then reverted it. When that delete lost too, the increment returned
(`ours_restores_pulled_update_after_its_revert`). So did a reverted child.

## Cause

The revert of a retracted write recorded nothing, so the second resolution took the write for a mere loser of the first.

## Fix

The revert retracts a write again if only resolutions have retracted it. A write with two successive retractions does not return with its row
or its parent, and neither does it if the revert is reverted. A commit's message tells whether it is a revert. No merge depends on that.

## Cost

Such a revert now makes a commit that changes no row. It conflicts with a concurrent resolution that restores the write.

## Tests

The first two tests in `crates/client/tests/client/reverts.rs`.
