# An abort forgot the deletes that had emptied a local table

## Who found it

The tester of the core, a model.

## How it showed

The deleted rows returned after an abort, a pull and `migrate` (`migration/abort_forgets_deletes_that_empty_local_table`).

## Cause

A branch was kept only if a migrated local table had rows, so the next pull released the tables of that version.

## Fix

A branch is also kept if the migration had output such rows.

## Cost

Such an abort leaves a branch.

## Tests

The script.
