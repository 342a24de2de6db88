# A switch during the bulk work of `migrate` migrated the other branch

## Who found it

A model tester of the fixes.

## How it showed

`migrate` reported `cancelled`, but the branch to which another process had switched was at the new version.

## Cause

`switch` keeps the migration's marker, and `require_marker` compared only chain hashes.

## Fix

`require_marker` also compares the branch name.

## Attempts that failed

None.

## Cost

The marker stays, as after a killed `migrate`. Repeating the command on the first branch resumes the migration.

## Tests

`switch_during_a_running_migration_leaves_the_other_branch_unmigrated` in `crates/client/tests/client/migrations.rs`, and
`migration/switch_during_bulk_work_migrates_other_branch`.
