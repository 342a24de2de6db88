# A child of a reinserted row passed to the row that a resolution restored

## Who found it

The model tester of the fixes.

## How it showed

A resolution undid the delete of Alice and the insert of Albert under her key. A concurrent child of Albert then belonged to
Alice, and so did one that a second delete had cascaded to.

## Cause

The check of references knew an insert that lost to another insert, but not one that lost to an undone delete.

## Fix

A reference conflicts if its author had an insert that is now retracted together with the delete of a different row before it.

## Attempts that failed

None.

## Cost

`ours` can stop at that conflict. References to a UNIQUE value that both rows have are not checked.

## Tests

`child_of_a_reinserted_row_does_not_pass_to_the_row_that_a_choice_restores` in crates/client/tests/client/replaced_parents.rs, the
oracle of the history simulation, and the scripts merge/child_of_reinserted_parent_passes_to_restored_row.sh and
merge/restored_row_gets_child_of_later_row.sh.
