# A branch that followed a conversion of a key got a deleted row back

## Who found it

The independent check of the fixes of limits, by a model, from reading the propagation of a sorted step.

## How it showed

`main` deleted the row with the key `'01234'`, and converted the key to `INTEGER`. An older branch ran `migrate --from-branch origin/main`,
`merge origin/main` and `push --upgrade`. It then had the deleted row again, as 1234 (`migration/following_branch_keeps_deleted_row`).

A branch that had edited most rows of a table, and had not merged yet, was also refused for such an inherited value
(`migration/following_branch_refused_for_inherited_row`). No release has either bug.

## Cause

[The check of a following branch](trial-branch-skips-checks.md) propagates a lenient run with the strict plan. A sorted step finds the
results that it has to remove by evaluating the previous input. The strict plan rejected that row, so the step found no result to remove.
A large difference instead repeated the strict step on all rows.

## Fix

While a run is propagated, a strict conversion accepts each cell that the run's input has too. That holds for the previous rows, for the changed
ones, and for a repeated step. A sorted step that still cannot evaluate a previous row runs again on all rows. The checkpoints of such a step are identified by that input as well.

## Cost

One lookup for each value that the conversion would have rejected.

## What was left

A value that the branch had merged from `main` after its creation [was not taken as inherited](following-branch-refused-for-merged-row.md).

## Tests

The two scripts.
