# Row history showed a reverted insert as an update

## Who found it

The tester of the fix of undone values in row history, a model.

## How it showed

`sql/history_shows_reverted_insert_as_update`, after a bulk write of other rows.

## Cause

That fix counted a bulk write as a write to every row, so the result of the revert seemed undetermined.

## Fix

The trees of a bulk write are compared under the amended keys. It still counts for every row if the amendment is itself a bulk write, or if
the clone lacks the trees.

## Attempts that failed

None.

## Cost

Two lookups for each amended row and bulk write.

## Tests

The script and `reverted_insert_is_a_delete_in_the_history_after_a_bulk_write_of_other_rows`.
