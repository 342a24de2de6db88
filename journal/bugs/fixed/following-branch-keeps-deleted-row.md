# A branch that followed a conversion of a key got a deleted row back

## Who found it

The independent check of the fixes of limits, by a model, from reading the propagation of a sorted step.

## How it showed

`main` deleted the row with the key `'01234'`, and converted the key to `INTEGER`. An older branch ran `migrate --from-branch origin/main`,
`merge origin/main` and `push --upgrade`. It then had the deleted row again, as 1234 (`migration/following_branch_keeps_deleted_row`). No release has this bug.

## Cause

[The check of a following branch](trial-branch-skips-checks.md) propagates a lenient run with the strict plan. A sorted step finds the
results that it has to remove by evaluating the previous input. The strict plan rejected that row, so the step found no result to remove.

## Fix

A sorted step runs again on all rows if it cannot evaluate a previous row.

## What is left

A branch that has not merged the correction yet can be refused for an inherited value
(`migration/following_branch_refused_for_inherited_row` and `migration/following_branch_refused_for_merged_row`).

## Tests

The script.
