# A choice of `theirs` made another clone's next update conflict

## Who found it

The independent check of the fixes of limits, by a model. It compared histories of choices and reverts with the earlier build.

## How it showed

A clone reverted eight pushed updates of a cell, met a ninth, and chose `theirs`. A third clone that had all nine then got a conflict
for its next update, although the remote's value had not changed (`merge/theirs_leaves_pushed_update_discarded`). No release has this bug.

## Cause

[The bound on restored updates](../../decisions/restored-chains.md) left the oldest update discarded, although the remote had it in effect.
The third clone had therefore built on a discarded write.

## Fix

The bound applies only to an update that the side `theirs` has discarded. It still bounds two clones that overrule each other, because each
finds its own updates discarded on the remote.

## Tests

The script.
