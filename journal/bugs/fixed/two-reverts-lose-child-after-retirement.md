# Two reverted deletes leave a child deleted after a retirement

## Who found it

A model tester of the fixes.

## How it showed

Two clones deleted one parent, whose cascade won against a retired edit of its child. Both reverted, and the child stayed deleted.

## Cause

The repeated delete [is kept while the other delete is live](retraction-of-repeated-cascade-restores-deleted-child.md), and the revert of that one does not
retract it. The tester read this from the code. That rule stays, because the bug that it fixed needs no revert.

## Fix

A resolution [no longer repeats a delete](../../decisions/resolving-in-the-clone.md#retirement). A delete cannot win against a retired edit, so its author
takes the other side and deletes the row again. That is an ordinary commit, and its revert restores the child with its operation.

## Attempts that failed

None were made. It was found in the last test of the release.

## Cost

`ours` stops at that conflict.

## Tests

`merge/reverts_of_two_deletes_lose_child_after_retirement`.
