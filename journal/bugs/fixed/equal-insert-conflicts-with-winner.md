# After `theirs` on equal inserts, the winner's next update conflicts

Fixed by [the merge guard](../../decisions/merge-guard.md). An update supersedes the cell of both equal inserts.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The model tester of the core.

## How it showed

Two clones inserted an equal row with a counter, and one updated its title. After the other chose `theirs`, a further update of
the title without a pull was a `cell` conflict.

## Cause

Since b3b7c11 the losing insert stands, so that its counter and its later updates are kept. The resolution repeats the winning
value over it, and that write is concurrent with the next update.

## Fix

None yet. The earlier behavior lost those writes silently, so the change stays.

## Attempts that failed

None was built. Retracting the insert and writing its other cells again would have the faults that
key-update-takes-other-cells.md lists.

## Cost

A false conflict, in which `ours` delivers the update.

## Tests

The script merge/theirs_on_equal_insert_conflicts_with_winner.sh, which fails.
