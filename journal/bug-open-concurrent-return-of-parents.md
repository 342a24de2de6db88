# A child stays deleted if its two parents return concurrently

## Who found it

The model tester of the fixes for foreign key actions.

## How it showed

A resolution restored one parent of a comment, and a concurrent revert the other. The comment stayed deleted
(`concurrent_revert_lacks_child_of_two_parents`).

## Cause

Each of the two commits sees the other parent as absent, and a merge restores no row by itself.

## Fix

None yet. Pull before the revert.

## Attempts that failed

None was built. The merge would need an automatic commit that retracts the cascade.

## Cost

None.

## Tests

Only the script, which fails.
