# A repeated migration conflicts with a local edit from before its abort

## Who found it

A model tester of the fixes.

## How it showed

A local table was edited after a migration, which was then aborted. Repeating the migration with another result for that row fails with a conflict, until the edit is undone on the aborted branch.

## Cause

Since 07cc652 the new result is merged as a change of the aborted one, so that local edits are not lost.

## Fix

None. The error names the row, and nothing changes.

## Attempts that failed

None were made.

## Cost

None.

## Tests

`migration/repeated_migration_conflicts_with_aborted_local_edit` is an expected failure.
