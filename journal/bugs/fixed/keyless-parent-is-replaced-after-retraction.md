# A child passes to another row without a primary key after a retraction

## Who found it

A model tester, who checked [an earlier fix](keyless-parent-check-reads-unrelated-deletes.md).

## How it showed

A clone adds a grant for a user, whose insert is concurrently reverted or loses a conflict. The grant silently belongs to the next user with that UNIQUE login.
So it does if the delete that released the login has lost against a rename.

## Cause

The check knew only live deletes and updates as ways to lose a value. It took an insert without such a predecessor for the row that the child's author had.

## Fix

The merge also indexes the retracted inserts and deletes of the unseen log entries. It follows the present row back to its first insert, as before.
If the child's author lacked that insert, the author's row is that of the last retracted insert that the author had, or else of the first retracted delete
that the author lacked and the insert includes. The child conflicts if the present row does not continue that row. A retraction that the author had,
or that had the child, does not count.

## Attempts that failed

None. Reporting every insert without a predecessor was rejected on paper, because reloads beyond the limits of the index would conflict.

## Cost

If a new child refers to a concurrently inserted row of such a table, the merge also reads up to 131,072 retracted writes. The row is compared as it was
inserted, so a child conflicts with an insert that equals only a later state of its retracted parent. Retracted updates are not indexed, so a child
still passes to a new row if a reverted rename had given the value to its parent, as it did before. An update lacks the other cells, which the comparison
of the two rows needs. No fix was tried; `merge/child_passes_to_keyless_parent_after_retracted_rename` is an expected failure.

## Tests

`child_conflicts_with_another_row_after_a_retraction_without_a_primary_key` and `child_merges_with_its_row_after_a_retraction_without_a_primary_key` in
crates/client/tests/client/reinserted_parents.rs, `merge/child_passes_to_keyless_parent_after_retracted_insert` and
`merge/child_passes_to_keyless_parent_after_retracted_delete`.
A model tester confirmed the false conflict of a row that equals only a later state of the parent. It stays, because the old bug was silent.
`merge/child_conflicts_with_equal_keyless_parent_after_update` is an expected failure.
