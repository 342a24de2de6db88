# A local delete conflicted with the backfill of a second branch

## Who found it

The tester of the core, a model.

## How it showed

`migrate` on a second branch failed with a conflict on a deleted local row, because its backfill read other synced rows
(`migration/local_delete_conflicts_with_backfill_of_second_branch`).

## Cause

The cell that the second branch derived counted as an update of the deleted row.

## Fix

Where only the synced rows of the second branch change a derived row, an existing delete stands.

## Cost

One lookup for each such row.

## Tests

The script.
