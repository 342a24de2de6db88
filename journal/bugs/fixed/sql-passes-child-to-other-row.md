# `resolve --sql` passed a child to another parent

## Who found it

The independent check of merges, by a model.

## How it showed

Renaming one of two users with the login `sam` gave her grant to the other. So did a delete whose choice restored the grant, an assignment of
the login while a cell conflict hid the grant's conflict, and a key update of the grant.

## Cause

The commit of the statements descends from both sides. It recorded each reference with the parent that it had in the unchecked rows, and the
guard took its write of a parent as a decision on all children.

## Fix

Before that commit is made, the guard checks each reference that the statements write or whose parent they write, unless they assigned it. See
[the check of statements](../../decisions/statements-and-the-guard.md).

## Attempts that failed

The first version let an earlier statement settle a child for a parent that did not have its value yet. Seeds 146 and 685 of the new generator
showed that. It also accepted a key update of a child without a parent, which erased what its author had meant.

## Cost

One check of the guard for each affected child. Such statements must now assign the reference, or follow a choice. Not timed.

## Tests

The scripts merge/sql_rename_of_duplicate_gives_child_to_other_row.sh, merge/sql_delete_gives_restored_child_to_other_row.sh,
merge/sql_assignment_of_unique_value_passes_child_to_other_row.sh and merge/sql_key_update_of_child_hides_reused_value.sh,
`duplicate_is_renamed_together_with_its_children`, and `statements_mixed_with_choices_keep_rows_and_parents`.
