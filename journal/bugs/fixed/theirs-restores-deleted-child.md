# `theirs` restores the deleted child of our retracted insert

Fixed by [the merge guard](../../decisions/merge-guard.md). The choice loop discards the dependent writes, and nothing returns implicitly.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

A model tester of the fixes.

## How it showed

Both sides inserted one key, and we deleted our row together with its child. `--on-conflict theirs` stops at a `foreign_key` conflict
of that child. Before [the check of references](restored-swap-takes-child.md), the child silently passed to their row.

## Cause

Probably that undoing our delete restores the cascaded child, whose insert is not retracted.

## Fix

None yet. `resolve --sql` can delete the child.

## Attempts that failed

None was made.

## Cost

None.

## Tests

The script merge/theirs_restores_deleted_child_of_retracted_insert.sh, which is an expected failure.
