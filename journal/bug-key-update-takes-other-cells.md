# A key update and the other cells of its row lost together

## Who found it

The tester of the core, a model.

## How it showed

One commit changed the key and the title of an issue. When `ours` rejected the key, the title was lost too. When that commit also
deleted the issue's owner and that delete lost, the key and the title were both undone.

## Cause

A key update is stored as a delete and an insert, which are retracted whole.

## Fix

`ours` writes the other changed cells to the row under its former key, except those that it has written itself. An `ON DELETE`
action on a row that moved is undone by an update under the new key.

## Attempts that failed

None.

## Cost

`theirs` still retracts the other cells of our own key update, like later writes under the new key. Referenced columns are not
kept, nor is anything if the commit does not record which keys belong together.

## Tests

`losing_key_update_keeps_the_other_cells_of_its_commit` and the test after it in crates/client/tests/client/resolution_actions.rs,
and the scripts merge/losing_key_update_discards_other_cells.sh and merge/losing_delete_undoes_update_of_renamed_child.sh.
