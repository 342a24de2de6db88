# A migration that dropped any row hid newer writes from a resolution

## Who found it

The tester of the core, a model.

## How it showed

`theirs` retracted an insert but left its child under the other side's row, if a migration between the insert and the child
deleted rows of an unrelated table.

## Cause

`Sides::find_last_version` stopped at every migration that can drop a row of any table.

## Fix

It stops only if the migration reads the table of the row, and a side may have lost that very row in it. All its callers benefit.

## Attempts that failed

None.

## Cost

Up to four row lookups for each such migration and row, only in resolutions.

## Tests

`theirs_retracts_a_child_that_follows_a_migration_which_drops_other_rows` in crates/client/tests/client/replaced_parents.rs,
and the script merge/child_of_losing_insert_survives_unrelated_cleanup.sh.
