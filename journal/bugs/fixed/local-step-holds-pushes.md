# The switch to a migration that fills a local table held the pushes of its branch

## Who found it

A model, as a cost of the check of those statements.

## How it showed

`remote/local_step_holds_pushes_at_switch`: a push waited for 10.6 s of an upgrade that took 10.8 s.

## Cause

The leader runs the statements that fill local tables from synced ones, so that it publishes no migration which fails on every clone. It
does so on the final rows, under the branch's switch lock, and the statements cannot be computed incrementally.

## Fix

The leader runs those statements before it takes the lock. Under the lock it runs them again only if a push has meanwhile changed a table that
the migration reads.

## Attempts that failed

Omitting the second run was rejected on paper: a row that is pushed during the first would make the migration fail on every clone.

## Cost

If pushes do write those tables, the statements run twice, and the second run still holds the pushes of that branch. Avoiding that needs
incremental local steps.

## Tests

`remote/local_step_holds_pushes_at_switch`, which held a push for 2,203 of 2,282 ms before the change.
