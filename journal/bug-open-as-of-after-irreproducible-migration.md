# `--as-of` fails for some commits after an irreproducible migration

## Who found it

The model tester of the operator's tools.

## How it showed

`migration/as_of_fails_after_irreproducible_migration`: a commit that 0.1.0 could read fails with "migration 2 accepts no late write".

## Cause

A revision that is not the end of a log entry is merged again from its commits. One of them is a late commit, which must pass the migration.

## Fix

None. The rows of that revision were never stored on the remote, and only the compiler of 0.1.0 computes them. The current rows and the
other revisions are not affected.

## Attempts that failed

None was built.

## Cost

None.

## Tests

The script, which is an expected failure.
