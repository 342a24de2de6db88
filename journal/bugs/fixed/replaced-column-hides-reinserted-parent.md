# A replaced column hid that a different row had a parent's key

## Who found it

The model tester of the fixes.

## How it showed

A user was deleted, a migration replaced the column `name`, and another user was inserted under the same key. A concurrent child
of the first user then belonged to the second.

## Cause

The deleted and the inserted row were compared in the columns that both versions have.

## Fix

The rows also count as different if each has a column that the other's version lacks, unless all those cells are NULL.

## Attempts that failed

The first version required a value in both rows, as the tester of the fixes found (`null_in_replaced_column_hides_reinserted_parent`).
Migrating the deleted row was rejected on paper: its new cells can depend on other rows, and the old version can be retired.

## Cost

An equal reinsert conflicts with a concurrent child if a column was dropped and another added in between. `resolve --sql` keeps the child.

## Tests

The script merge/replaced_column_hides_reinserted_parent.sh, and `reinsert_conflicts_if_a_migration_has_replaced_a_column` in
crates/client/tests/client/reinserted_parents.rs.
