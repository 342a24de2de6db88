# `resolve --sql` cascaded to the children of another row with the same value

## Who found it

A model, while it tested the resolution of [a corrected violation](../open/corrected-violation.md).

## How it showed

Both sides inserted a user `sam` with a note. Statements that renamed or deleted our user also moved or deleted their note.

## Cause

The statements run on merged rows that violate the UNIQUE constraint, and an action finds children by their value.

## Fix

The statements are refused if an action changes a child that one side has together with another remaining row.

## Attempts that failed

The first version took a child for written by the user exactly if a `WHERE` had matched it. The tester of the fixes, a model, showed both faults
(`sql_resolution_without_where_is_refused_as_cascade`, `edit_of_child_hides_cascade_from_duplicate`). The result is now compared with that of the action.

## Cost

The user sets those references back, or chooses a side.

## Tests

`sql_resolution_of_a_duplicate_value_does_not_cascade_to_the_child_of_the_other_row` in crates/client/tests/client/reinserted_parents.rs,
and the script merge/sql_resolution_cascades_to_child_of_duplicate.sh.
