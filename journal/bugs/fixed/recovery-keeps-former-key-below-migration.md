# A key update that was recovered last left its former key

## Who found it

The model that fixed `recovery-restores-deleted-child.md`, by moving the migration of the test of three parts after the middle part.

## How it showed

The oldest part updated a row, and the middle one updated its key and then migrated. In the order newest, oldest, middle, the row ended up under both keys.

## Cause

The key update conflicted with a retraction from the oldest part's recovery, so `theirs` should take the middle part's rows. That clone no longer held
the version of the conflict, and the choice fell back to retracting the key update.

## Fix

Those rows are derived from the clone's oldest version, as they already were for `ours`.

## Attempts that failed

None.

## Cost

It does not apply if a later migration computes or rekeys the row.

## Tests

`key_update_that_is_recovered_last_across_a_migration_removes_the_former_key` and `remote/recovery_across_migration_keeps_former_key`.
