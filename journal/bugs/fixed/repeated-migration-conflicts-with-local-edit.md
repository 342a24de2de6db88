# A repeated migration conflicts with a local edit from before its abort

## Who found it

A model tester of the fixes.

## How it showed

A local table was edited after a migration, which was then aborted. Repeating the migration with another result for that row fails with a conflict, until the edit is undone on the aborted branch.

## Cause

Since 07cc652 the new result is merged as a change of the aborted one, so that local edits are not lost.

## Fix

Where the new result would conflict with such an edit, the edit stays, as it would have if the migration had given that result the first time. Other rows are replaced.
A conflict with a write to the older version's local tables is still reported.

## Attempts that failed

Dropping the aborted result as a merge base was rejected on paper, because the edit would be lost again.

## Cost

The other derived cells of such a row keep their earlier values.

## Tests

`migration/repeated_migration_conflicts_with_aborted_local_edit` and `repeated_migration_keeps_a_local_edit_and_replaces_the_other_rows`.
