# The merge of renumbered work deleted an updated row

## Who found it

The tester of the core, a model.

## How it showed

A copied delete removed an acknowledged update of a column that the other migration had added (`migration/renumbered_merge_deletes_updated_row`).

## Cause

The test for an unchanged row compared only the columns of the aborted version.

## Fix

For a delete, every other column must still have the value that its migration gave it. Otherwise the merge is refused.

## Cost

One comparison for each added cell of a deleted row.

## Tests

The script, and variants in `crates/client/tests/client/undo/aborts.rs`.
