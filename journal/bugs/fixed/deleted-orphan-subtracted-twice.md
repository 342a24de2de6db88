# A deleted child was subtracted twice from a migrated count

## Who found it

A model, while looking for other cases of [a fault of an undone fix](../open/corrected-violation.md).

## How it showed

`migration/deleted_orphan_is_subtracted_twice`: a migration counted each user's comments. A commit deleted a comment and decremented the
count. A late commit then deleted the comment's issue, and the count became -1 without a conflict.

## Cause

The comment had no parent at the old version. The merge deleted it there provisionally, so the migration no longer counted it.

## Fix

The conflict is reported if a migration before the delete computes other rows from the child's table or from those of its descendants.

## Attempts that failed

The first version exempted counts in the tables of the child and of its absent parent. An independent tester, a model, showed the fault in both
(`orphan_is_subtracted_twice_in_own_or_parent_table`, `ours_delete_subtracts_counted_children_twice`).

## Cost

The conflict is also reported if nobody adjusted the derived value, or if that value was in the deleted parent.

## Tests

`deleted_orphan_is_not_subtracted_twice_from_a_migrated_count` in `crates/client/tests/client/migrated_deletes.rs`, and the script.
