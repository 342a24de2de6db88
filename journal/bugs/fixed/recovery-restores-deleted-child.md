# A recovery across a migration restored a deleted child

## Who found it

The test of all orders of a recovery in three parts; see `recovery-in-three-parts.md`.

## How it showed

The oldest part deleted a parent, the middle one inserted its key again after a migration, and the newest updated it. In the order newest, oldest,
middle, the child returned. With the migration after the middle part, the parent kept the values of the backup.

## Cause

`theirs` wrote the parent in place of the lost insert only if the delete had the version of the conflict, and otherwise retracted the delete.
`replay_row` skipped such a write only if the delete and the insert had that version too.

## Fix

Both now follow the row through older versions, back to the last migration that changed its key. The resolution of the newest part's recovery counts as
a part of it.

## Attempts that failed

Taking an absent base row for the delete passed with the migration after the oldest part, but kept the backup's values with the migration after the
middle one. Reading only the held versions missed the delete, so the resolution now fetches the older ones.

## Cost

Such a resolution can download an older schema version. A delete below a migration that rekeys the parent is still retracted; that was read from the code.
With the migration after the middle part, `theirs` is refused for a delete in the order newest, middle, oldest. Neither has a script.

`recovery-keeps-former-key-below-migration.md` covers a key update below that migration.
`recovery-retracts-key-update-for-child.md` covers the variant without `MERGE` rules.

## Tests

`three_parts_of_a_lost_history_give_its_rows_if_the_middle_one_is_last` and `remote/recovery_across_migration_restores_deleted_child`.
