# A row that wins against a retired write leaves other rows wrong

## Who found it

The model tester of the core.

## How it showed

- A cascade won against a retired edit of a comment. The issue's delete lost later, and the comment stayed deleted
  (`losing_delete_keeps_cascade_that_met_retired_write`).
- An edit won against the retired delete of a comment, and a backfilled count lacked it (`ours_against_retired_delete_keeps_decrement_of_backfill`).

## Cause

A retired write cannot be retracted, so the resolution writes the conflicting row again. Nothing relates that write to the cascade or to the backfill.

## Fix

None yet.

## Attempts

A change retracted the resolving deletes that directly follow a cascade with it. It also refused `ours` if a computed cell of a parent differed between
the two bases, which stops an unattended sync. It passed both scripts and the client tests.
It was ready too late for an independent test before the release, and is not included.

## Cost

None.

## Tests

Only the scripts named above, which fail.
