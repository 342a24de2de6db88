# `resolve --sql` could not confirm a delete under an undone key

## Who found it

The model tester of [the fix that added this conflict](delete-under-undone-key.md).

## How it showed

Deleting the row under the key that it had again left the conflict open (`sql_cannot_resolve_delete_of_undone_key`).

## Cause

The conflict names the new key. Deleted rows were traced back only through key updates, and not through their undoing.

## Fix

An undone key update counts as a move to the former key.

## Attempts that failed

None.

## Cost

None known.

## Tests

The script, and `sql_resolves_a_delete_under_an_undone_key_by_deleting_the_row_under_its_former_key`.
