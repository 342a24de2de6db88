# How many earlier updates a choice restores

## Problem

A choice gives a cell the writes that the winner's author had in effect. If two clones keep overruling each other, that set is each
clone's whole history, so [every resolution flips all of it](../bugs/fixed/repeated-ours-grows.md).

## Options

The guard accepts any of these, because the resolving commit descends from the winner and is the cell's only head. They differ in what
a later revert of the winner shows. Only the last one was built.

| Option | A revert of the winner shows |
|---|---|
| Amend only the heads | The loser's previous value, which the winner's author had discarded |
| Retract all of the loser's writes, and restore none | A value from before the whole dispute |
| **Retract all of the loser's writes, and restore the last eight** | The value that its author had. From the eighth revert on, [the revert restores it](../bugs/fixed/revert-skips-unrestored-update.md) |

The retractions need no bound of their own, since the loser has only what its last resolution restored. A write that is not
restored was already reported as discarded, and is not listed as kept, so nothing returns or vanishes silently. Short histories keep exactly
the amendments of the reference model.

The bound does not apply where a rule reads superseded updates: in a sum, in a `UNIQUE` column, which a reference may name, in
an operation with further writes, in a row that was deleted or replaced since, and at an older version. Nor does it apply to an update
that [the remote has in effect](../bugs/fixed/theirs-leaves-pushed-update-discarded.md).

## What is left

Those cases still grow if both clones repeat them. A dispute that includes late commits keeps flipping those, so the leader leaves each
resolution to the clone (`remote/repeated_ours_after_migration_slows_every_sync`). The guard compares older writes with the winner's view even after
a resolution, and would have to change first. A commit that builds on the winner and is concurrent with such a resolution
conflicts with it, because its author had the ninth update in effect.
