# The command model reported correct histories as failures

## Who found it

A model that minimized the failing seeds below 850.

## How it showed

| Seeds | What the command model assumed |
|---|---|
| 418, 841 | A conflict or a delete of an issue concerns its row of `notes`, also if the commit left that row as it was |
| 479, 734 | Two issues of one name are one row, although their keys come from different titles |
| 187 | A `moved` conflict of a note does not name the update of the title that caused it. That conflict is [false](move-conflicts-with-unmoved-copy.md), but loses nothing silently |
| 150, 806 | A write whose revert had lost is undone again by a choice that it won, or that changed nothing |

## Cause

It identifies rows by name and transactions by their receipts, and neither tells these cases apart.

## Fix

The ledger records which writes concern `notes`, and which deletes and inserts have a title in their key. A choice ends a restoration
only if the write has really lost.

## Attempts that failed

None.

## Cost

None.

## Tests

`ANABRANCH_MODEL_SEEDS=0..850` with `random_commands_never_lose_repeat_or_strand_a_write`.
