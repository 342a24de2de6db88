# The children of two equal rows end up on one

Fixed by [the merge guard](../../decisions/merge-guard.md). A row with a child no longer moves, so the two inserts conflict.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

A model tester, for a row of `resolve --sql`.

## How it showed

Under `ON DUPLICATE KEEP`, two clones each insert an equal event and a child of it. The merge has two events, and both children refer to one.
Two ordinary commits give the same rows, so the resolution is not the cause.

## Cause

The commit that [separates the rows](../../decisions/separating-rows.md) does not move children. The manual says so for rows with equal content.

## Fix

None yet.

## Attempts that failed

None. A child's key can contain its parent's, so the move would be recursive.

## Cost

None.

## Tests

The script merge/children_of_resolved_keep_insert_share_one_row.sh, which is an expected failure.
