# The check of references to UNIQUE values stalled pushes and had false conflicts

## Who found it

The tester of the fixes, a model.

## How it showed

After 38b3312, a bulk load with such references stalled other databases for seconds. A late parent that a migration made equal to
a newer one conflicted with its own child, and so did the `REPLACE` of a parent without a primary key. A key update hid the reuse
of a value.

## Cause

The merge of a prepared push checked all of its rows again. The history of a value ends at a migration that rewrites it, and the
check took the newer writes for all of them. A hidden key counted as the identity of a row, and any key update as the arrival of
the author's parent.

## Fix

A prepared push checks only the rows that were written since its preparation. If older writes may have given the value to the row,
nothing is reported. A table without a primary key identifies a parent by the referenced value. A key update is followed to the
former key.

## Attempts that failed

None.

## Cost

A reuse is not reported if it is concurrent with a migration that rewrites the value or the key, or with a late commit before it,
nor if a table without a primary key gives the value to a newly inserted row. The preparation and the clone's own merge still
check every row of a bulk write.

## Tests

`late_parent_that_a_migration_makes_equal_to_a_newer_one_keeps_its_child` and the two tests after it in
crates/client/tests/client/replaced_parents.rs. The scripts in merge are bulk_load_with_unique_reference_stalls_all_pushes,
late_equal_parent_conflicts_with_its_child, rekeyed_equal_parent_conflicts_with_its_child,
theirs_cannot_undo_renames_across_migration, replace_of_keyless_parent_conflicts_with_child and
key_update_hides_reuse_of_unique_value.
