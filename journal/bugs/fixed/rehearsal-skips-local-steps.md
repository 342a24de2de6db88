# A rehearsal skipped the steps of local tables

## Who found it

The migration report, by a model.

## How it showed

`migration/rehearsal_skips_local_steps`. `migrate check --run` passed, and `migrate` then failed on duplicates in a local table.

## Cause

The check called only `Plan::run`, which covers the synced tables.

## Fix

It also migrates the clone's local tables, and passes them from one file to the next.

## Attempts that failed

None.

## Cost

The rehearsal takes as much longer as those steps do.

## Tests

`a_rehearsal_runs_the_steps_of_local_tables` in `client/tests/client/migrations/local_tables.rs`.
