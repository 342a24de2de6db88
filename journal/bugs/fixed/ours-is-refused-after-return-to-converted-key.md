# `ours` is refused although our row had returned to its converted key

Fixed by [the merge guard](../../decisions/merge-guard.md). The choice loop decides the dependent writes.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

A model tester, as a regression of [an earlier fix](ours-deletes-insert-at-converted-key.md).

## How it showed

Our row left its converted key, and returned to it after an unrelated migration. `ours` was refused, although it succeeds without that migration.

## Cause

The check ended at the first version at which the key was free.

## Fix

None. Choose the other side, and write the row again.

## Attempts that failed

9e820813 let the newest version decide. A model tester showed that `ours` then deleted the other side's insert if we had inserted and deleted another
row under that key. A loss is worse than a refusal, so it was undone.

## Cost

None.

## Tests

`merge/ours_is_refused_after_return_to_converted_key` is an expected failure. `merge/ours_deletes_insert_after_temporary_row_at_converted_key` shows that loss.
