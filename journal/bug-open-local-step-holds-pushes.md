# The switch to a migration that fills a local table holds the pushes of its branch

## Who found it

A model, as a cost of the check of those statements.

## How it showed

`remote/local_step_holds_pushes_at_switch`: a push waited for 10.6 s of an upgrade that took 10.8 s.

## Cause

The leader runs the statements that fill local tables from synced ones, so that it publishes no migration which fails on every clone. It
does so on the final rows, under the branch's switch lock, and the statements cannot be computed incrementally.

## Fix

None. Nothing is lost, and other branches are not affected.

## Attempts that failed

None was built. Running the check before the lock would miss the rows that are pushed meanwhile.

## Cost

None.

## Tests

The script, which is an expected failure.
