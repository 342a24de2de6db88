# `resolve --sql` cascaded through a reference that was in conflict

## Who found it

The tester of the core, a model.

## How it showed

Both sides changed the key of an issue. A `DELETE` of the remote's copy also deleted the comments of the surviving copy.

## Cause

The statements see the remote's value of a conflicting reference, and the cascade settled that conflict.

## Fix

The statements are refused if a cascade deletes a row of a cell conflict that they would keep with the other side's values. The
hint is to assign the reference or to delete the row first.

## Attempts that failed

None.

## Cost

None is known.

## Tests

`sql_cannot_cascade_through_a_conflicting_reference` in crates/client/tests/client/resolution_actions.rs, and the script
merge/sql_choice_between_key_updates_deletes_children.sh.
