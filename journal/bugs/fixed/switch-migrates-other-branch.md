# A switch failed on the rows of the branch that it left

## Who found it

A tester of the migration fixes, a model.

## How it showed

`migration/switch_migrates_rows_of_other_branch`: `switch -c work origin/main` failed with a UNIQUE violation that only the
old branch had.

## Cause

For any local step, the switch computed the whole migration on the current branch's synced rows.

## Fix

Local steps that read no synced table now run alone. If one does and the current branch's rows are rejected, the switch uses
the target's rows of the previous version, and downloads them if necessary.

## Attempts that failed

None.

## Cost

That download, in the second case only. It was not timed.

## Tests

`a_switch_does_not_fail_on_the_synced_rows_of_the_branch_that_it_leaves` in `client/tests/client/migrations/local_tables.rs`.
