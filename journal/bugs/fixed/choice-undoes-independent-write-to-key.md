# A choice undid an independent write to the same key

## Who found it

The token model.

## How it showed

A new row lost a `unique` conflict, and the earlier key update that had freed its key was undone too. An undone swap of parents
restored a child that a later commit had deleted.

## Cause

A constraint conflict retracted every losing insert and delete of the named key. An undone swap retracted every later write to the
references that had followed it, and a delete writes all cells.

## Fix

The writes to a row that had left the key before the insert stand. So do the later delete of a child and the writes after it.

## Attempts that failed

None.

## Cost

None.

## Tests

`losing_insert_keeps_the_key_update_that_freed_its_key` and the test after it in crates/client/tests/client/side_effects.rs, and the scripts
merge/losing_insert_undoes_earlier_key_update and merge/undone_swap_restores_deleted_child.
