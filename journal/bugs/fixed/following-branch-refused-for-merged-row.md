# A following branch was refused for a value that it had merged from `main`

## Who found it

[The independent check of the fixes of limits](../../checks/testing-the-fixes-of-limits.md), by a model. No release has the bug.

## How it showed

A branch merged `'01234'` from `main`. `main` corrected that value and converted the column to `INTEGER`. The branch's own switch was then refused for that row.

## Cause

[The check of a following branch](trial-branch-skips-checks.md) exempted only the rows of the last entry that both logs share.

## Fix

A merge copies the headers of the source's entries. The leader finds the newest header of the default branch in the branch's log, and exempts the rows of that entry.
If there is none, or its rows cannot be computed, it takes the shared entry as before.

## Attempts that failed

None.

## Cost

The leader reads the branch's entries back to its last merge, and rewinds the default branch in place of the following one. Not timed.

## Tests

`migration/following_branch_refused_for_merged_row`.
