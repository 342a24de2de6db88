# `sql` failed if a migration ended at its start

## Who found it

The test `eight_migrators` in `cli/tests/cli/concurrency.rs`, once, on an overloaded machine.

## How it showed

A query without `--schema-version` failed with `schema_version`.

## Cause

The connection took the version of one state of the clone, and its transaction began on a later one.

## Fix

Without that option, the script takes the version of the state on which it begins, also after a wait for the clone's lock.

## Attempts that failed

None.

## Cost

None.

## Tests

`deferred_schema_version_is_that_of_the_first_script`.
