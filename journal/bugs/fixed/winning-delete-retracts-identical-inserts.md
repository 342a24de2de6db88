# A winning delete retracted all identical late inserts

Fixed by [the merge guard](../../decisions/merge-guard.md). The script passes, and its twin with one event no longer accepts the loss of one of the 50 rows.
The rest of this file describes the former engine.

## Who found it

A model that tested the latest fixes of late commits.

## How it showed

Two clones delete two identical events, one before and one after `REKEY id ON DUPLICATE KEEP`. A third clone pushes 50 identical events at
the old version. The newer delete has a `moved` conflict, and `ours` leaves no event, although the conflict names none of the 50.

## Cause

Not confirmed. The lineage traces each of several identical rows to all of their keys, so the choice probably takes every late insert for a
cause of the move.

## Fix

None.

## Attempts that failed

No code was written: the bug was found within the last half hour of the work.

## Cost

None.

## Tests

The script migration/winning_delete_of_identical_rows_retracts_all_late_inserts.sh is an expected failure.
