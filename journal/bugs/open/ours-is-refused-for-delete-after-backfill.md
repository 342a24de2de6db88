# `ours` is refused for a retired delete that followed a backfill

## Who found it

A model tester, as a regression of [an earlier fix](../fixed/backfill-omits-row-after-retirement.md).

## How it showed

An edit could not win against the retired delete of a comment. The message said that a backfill had not counted the comment, although it had.

## Cause

The refusal considered every migration, also those before the delete.

## Fix

None. Insert the row with `resolve --sql`, and check the counter instead of incrementing it.

## Attempts that failed

fef23d04 considered only the migrations after the loser's oldest delete. A model tester showed a wrong count if a key conversion hid an older delete.
That is worse than a refusal, so it was undone.

## Cost

None.

## Tests

`merge/ours_is_refused_for_delete_after_backfill` is an expected failure. `merge/backfill_omits_row_with_two_retired_deletes` shows that wrong count.
