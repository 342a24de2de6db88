# A rehearsal filled the disk

## Who found it

The migration report, by a model.

## How it showed

`migration/rehearsal_fills_disk`. `migrate check --run` wrote until the disk was full, so no clone of the host could commit. `migrate` stops earlier.

## Cause

The reserve of free space applied only to jobs with checkpoints, and a rehearsal has none.

## Fix

The reserve is a setting of its own in the bulk context, and a rehearsal sets it.

## Attempts that failed

None.

## Cost

A large rehearsal fails if less than the reserve is free, even if its result would fit.

## Tests

`a_rehearsal_leaves_room_for_other_commits` in `client/tests/client/migrations/rehearsals.rs`.
