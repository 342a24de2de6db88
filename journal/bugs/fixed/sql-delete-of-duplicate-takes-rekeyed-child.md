# `resolve --sql` deleted the other row's child after updating its key

## Who found it

A model tester, as a variant of [an earlier bug](sql-rekey-of-duplicate-takes-child.md).

## How it showed

The statements updated a child's primary key, and deleted one of two rows with a duplicate UNIQUE value. The cascade deleted the other row's child.

## Cause

The check took an absent child whose key had a key update's mark for one that had moved, and did not look for the mark of a cascade.

## Fix

It looks for that mark under the child's last key, and refuses as it does without a key update.

## Attempts that failed

The first version assumed that the log drops the origin of a deleted row. It keeps it, so that version never applied.

## Cost

None. The log does not pair the keys if the statements update more than about 1,000 of one table.

## Tests

`sql_delete_of_a_duplicate_value_does_not_cascade_to_a_moved_child_of_the_other_row` in crates/client/tests/client/reinserted_parents.rs, and
`merge/sql_delete_of_duplicate_takes_rekeyed_child`.
