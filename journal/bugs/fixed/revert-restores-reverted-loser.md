# A revert brought back a write that had been reverted

## Who found it

The [token model](../../decisions/model-test.md#the-token-model), in seeds 946, 1111, 2204 and 3323.

## How it showed

A write lost a conflict to an uncommitted edit, and was then reverted. Reverting the commit of that edit restored it.

## Cause

That commit includes the resolution, so its revert restores the losing writes. The first revert had recorded nothing, because the
write was retracted already, or was overridden.

## Fix

A revert also retracts the writes that only a resolution of uncommitted changes has retracted. The revert of such a resolution
restores no write that another commit has retracted too.

## Attempts that failed

Treating the cancelled writes of the reverted commit itself in that way restored them with the revert of the revert.

## Cost

Reverting the first revert is refused while the winning edit stands.

## Tests

`reverted_write_stays_reverted_when_the_uncommitted_edit_that_beat_it_is_reverted`.
