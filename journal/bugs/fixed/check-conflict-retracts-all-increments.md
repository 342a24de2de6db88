# A CHECK conflict retracted every increment of a counter

## Who found it

A model that tested the merge core through the command line.

## How it showed

From 100, one side added 500, -10 and -550, and the other -60. With `CHECK (budget >= 0)`, `ours` gave 40 instead of 530.

## Cause

Only the newest write of a cell loses, but no increment replaces another, so all of them counted as newest.

## Fix

Only increments with the sign of the losing side's net change lose, newest first, until the row satisfies its CHECK constraints.

## Attempts that failed

None.

## Cost

The constraints are evaluated once for each retracted increment.

## Tests

`check_conflict_retracts_only_the_increments_that_violate_it`, and the script `merge/check_conflict_retracts_all_increments`.

## Later

[A more general rule](constraint-across-migration-retracts-all-increments.md) has replaced this fix.
