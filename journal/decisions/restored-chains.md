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

## The writes of older versions

A dispute that began before a migration [kept amending its older writes](../bugs/fixed/repeated-ours-amends-older-version.md), because the guard
required them to have the status that the winner's author saw. Only the last option was built.

| Option | Result |
|---|---|
| The leader also makes late resolutions | No refused push, but each sync is a late commit for ever, and reads one more amendment of each older write |
| The resolving commit writes the winner's value again | The guard needs no change, but the winner can no longer be reverted |
| The guard accepts any update that a choice has kept | A resolution of several rounds would stop earlier in short histories too, and a revert of the winner would show the loser's older value |
| **The same, only for older writes with eight amendments, and a choice leaves them only below eight standing updates** | One resolution skips them. Both clones then have the same view of them, and no later one meets them |

If the guard does not accept what the choice has left, it names the older cell in the next round, and that loses as before.

## Older writes that a migration reads

That rule [gave a derived column the loser's value](../bugs/fixed/repeated-ours-keeps-derived-column.md). Only the last option was built.

| Option | Result |
|---|---|
| List the winner's older write as discarded | The bound holds, but the winner still loses a value without a conflict in that column |
| Never leave a write whose column a migration reads | No trial is needed, but a backfill that gives both sides one value loses the bound |
| The resolving commit writes the derived cells at the newest version | The bound holds for cells, but not for selected rows, keys or sums. Each later choice must recognize those writes and write them again, or their amendments grow instead. That needs a mark in the commit, writes in the leader's resolutions, and a new format of a stopped merge |
| **Leave the writes if a trial merge shows the same rows either way** | The rows are those of the model for every kind of derivation. The bound is lost exactly where the derived rows alternate |

## What is left

The other cases without a bound still grow if both clones repeat them. A commit that builds on the winner and is concurrent with such a resolution
conflicts with it, because its author had the ninth update in effect.
