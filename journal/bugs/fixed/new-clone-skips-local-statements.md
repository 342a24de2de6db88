# A new clone skipped the local statements of migrations

## Who found it

The migration report, by a model.

## How it showed

`migration/new_clone_skips_local_statement`: a seeded row of a local table existed only on clones that had migrated.

## Cause

`clone` downloads the newest version and ran no step.

## Fix

`clone` runs the local steps of the whole chain. A step that reads synced rows gets the previous version from the remote. If
that version is retired, or its rows make the step fail, the step sees no synced rows, as on a clone that migrated before its
first pull. If it still fails, the local tables start empty at that version, because nobody could correct their rows.

The rows are saved by a second write of the clone's state. A `clone` that is killed between the two writes leaves a clone
without them.

## Attempts that failed

None.

## Cost

A clone of a database with local tables compiles the migrations since the first of them. For each that fills a local table
from a synced one, it downloads the previous version and computes the migration. Neither was timed.

## Tests

`a_new_clone_runs_the_local_statements_of_every_migration` in `client/tests/client/migrations/local_tables.rs`.
