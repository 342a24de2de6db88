# Contention broke psycopg's `executemany`

## Who found it

The clients report, by a model, as a lead without a script.

## How it showed

A pipeline of writes failed with `40001` at `Sync`, after which psycopg could not leave its pipeline mode.

## Cause

Only a write that was alone before `Sync` ran under the clone's lock.

## Fix

A pipeline that starts with a write takes the lock, and keeps it for a second after that write. A longer or stalled one
continues with snapshot isolation, so that it cannot block other writers.

## Attempts that failed

None.

## Cost

Other writers can wait a second longer. A pipeline that takes longer than that can still fail with `40001`. No format
changes. The speed was not measured.

## Tests

`pipeline_that_starts_with_a_write_holds_the_lock_only_for_a_while` in the pgwire crate.
