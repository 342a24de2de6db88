# Two reinserts of an identical row become one if each has a child

Fixed by [the merge guard](../../decisions/merge-guard.md). Used rows do not move, and the guard reports the two reinserts.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

A model that tested the latest fixes of late commits.

## How it showed

Under `ON DUPLICATE KEEP`, two clones at different schema versions each delete an event, insert an identical one and give it a child. Both
sync without a conflict, and one event is left.

## Cause

Not confirmed. [The fix for reinserts without children](keep-reinserts-fuse-across-migration.md) does not cover it.

## Fix

None.

## Attempts that failed

No code was written: the bug was found within the last half hour of the work.

## Cost

None.

## Tests

The script migration/keep_reinserts_with_children_fuse_across_migration.sh is an expected failure.
