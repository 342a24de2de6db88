# A child passed to an identical row after its parent had moved

## Who found it

The tester of the core, a model, gave the lead.

## How it showed

Under `ON DUPLICATE KEEP`, the remote moved a pushed row to another key. A child that its clone added before the next pull
referred to the other clone's row.

## Cause

A reference to the former key conflicted only if the two rows had different content.

## Fix

It conflicts whenever its author had the row but not the move, like a write to that key.

## Attempts that failed

None.

## Cost

Such a child needs its new key from `resolve --sql`. Children that the separating commit already has still keep their key if the
two rows are identical, as the manual says; moving them was not tried.

## Tests

`child_that_follows_the_push_of_its_parent_does_not_pass_to_an_identical_row` in crates/client/tests/client/resolution_writes.rs,
and the script merge/keep_child_after_push_refers_to_other_row.sh.
