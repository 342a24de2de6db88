# A migration that an earlier release aborted is refused from its file

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

7ea545e6 applied a backfill with `->>` and aborted it. This release refused the same file with the hint to name dialect 3, after which the aborted work could not be merged. `migrate --from-branch` and `merge` return the work. 7ea545e6 treats a migration that 0.2.0 aborted alike.

## Cause

The clone takes the dialect from the aborted branch, and then checks the file as a new one.

## Attempts that failed

None was built.

## Tests

release/aborted_migration_of_dialect_2_is_refused.sh is an expected failure.
