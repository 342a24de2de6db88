# A key update and the other cells of its row lost together

## Who found it

The tester of the core, a model.

## How it showed

One commit changed the key and the title of an issue. When `ours` rejected the key, the title was lost too. When that commit also
deleted the issue's owner and that delete lost, the key and the title were both undone.

## Cause

A key update is stored as a delete and an insert, which are retracted whole.

## Fix

`ours` is refused and names the other cells, unless our side has written them too or has removed the row. `theirs` works, and so
does `--sql` that moves the row back. An `ON DELETE` action on a row that moved is undone by an update under the new key.

## Attempts that failed

The first fix wrote the other cells again under the former key. The model tester of the fixes showed five faults: the copies
survived a revert, counted twice if two clones resolved, beat newer `MERGE LATEST` values, restored corrected values, and could
not lose a later conflict.

## Cost

`ours` stops in this case. `theirs` still retracts the other cells of our own key update, like later writes under the new key.
Nothing is refused if the commit does not record which keys belong together.

## Tests

`ours_does_not_discard_the_other_cells_of_a_key_update`, the test after it and
`ours_does_not_discard_the_other_cells_of_rows_that_took_each_others_keys` in crates/client/tests/client/resolution_actions.rs.
The scripts in merge are losing_key_update_discards_other_cells, losing_delete_undoes_update_of_renamed_child and those with
ours_against_key in their names.
