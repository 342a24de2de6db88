# A restored reference brought back a parent that no conflict named

## Who found it

The tester of the core, a model.

## How it showed

`ours_restores_unrelated_row_after_migration`, `ours_restores_former_parent_after_migration` and
`ours_restores_parent_of_retracted_reassignment`: a resolution undid an acknowledged delete that conflicted with nothing.

## Cause

Undoing a write can expose a reference to a deleted parent. The next round then undid that delete as a dependency. The rules
against this looked only at the version of the conflict, and only at undone deletes.

## Fix

A cascaded child stays deleted if a newer version has deleted its other parent. A restored child takes the parent that the winner
gave it at a newer version. If that parent does not exist at the older version, an unattended `ours` stops. `SET NULL` also
applies after an undone update.

## Attempts that failed

Only stopping was rejected on paper: `theirs` never stops for a side effect, so it would still have restored the parent.

## Cost

The newer versions are searched only as far as the row keeps its key, so the first two faults can remain across a rekey. This was
read from the code.

## Tests

`restored_row_restores_no_other_parent_of_its_children`, `restored_child_that_has_moved_does_not_restore_its_former_parent`,
`rejected_reassignment_does_not_restore_a_parent_that_sets_null` and the scripts.
