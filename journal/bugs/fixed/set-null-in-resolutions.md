# A resolution lost a child that `ON DELETE SET NULL` would have kept

## Who found it
A model, while it looked for other forms of `constraint_resolution_deletes_whole_row` and `ours_loses_child_of_two_parents`.

## How it showed
One clone inserted an issue with a milestone that another had deleted, and `ours` deleted the issue. When an issue returned, its comments
did not if their author had been deleted since, although that reference is `SET NULL`. If such a comment itself had won a conflict, the
delete of its author was undone.

## Cause
A merge does not cascade, and a choice could only undo writes.

## Fix
In these cases the resolution writes NULL to the reference, which is what the delete would have done had it seen the child. `theirs` still
retracts our insert of a child whose parent the other side deleted, as the manual says.

## Attempts that failed
None.

## Cost
The NULL is a write of the resolution, so it stays if the delete is reverted later. No format changed, and speed was not measured.

## Tests
`ours_keeps_an_inserted_child_…` and `restored_child_outlives_a_second_parent_…` in
`crates/client/tests/client/resolution_children.rs`. `rejected_delete_is_undone_with_its_foreign_key_actions` had
expected such a child to stay lost, and now expects it with NULL.
