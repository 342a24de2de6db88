# A violation that a newer version has corrected is a conflict (open)

## Who found it

The report on admitted issues (K27), by a model.

## How it showed

`corrected_violation_is_false_conflict`: a clone inserted a login that another clone had taken, migrated, and changed the login. Its sync
reported a UNIQUE conflict, which it does not without the migration.

## Cause

Constraints are checked at each version, and the old version lacks the correction.

## Fix

None. The conflict loses nothing: `resolve --sql` can repeat the correction at the old version.

## Attempts that failed

The old version took the corrected value, or the delete, as a provisional write, like other obsolete conflicts. That was built and then
undone, because a correction depends on other writes of its commit, and moving it alone lost rows. An independent tester, a model, found
the last three of these faults:

- A counter that a migration had computed, and that the user had decremented, lost the deleted row twice.
- A corrected reference named a parent that only the newer version has. No side had written that conflict, so it could not be resolved, or
  `theirs` retracted the parent (`correction_to_new_parent_blocks_both_sides`, `correction_to_new_parent_loses_parent`).
- A deleted row left children at the old version (`deleted_violating_parent_blocks_theirs`).
- `migrate abort` kept the provisional delete of a commit that it skipped (`abort_keeps_delete_of_skipped_commit`).

That version also corrected a referenced value without the children to which the correction had cascaded. They conflicted instead, and `theirs`
deleted them (`corrected_referenced_value_is_false_conflict`).

A further version kept corrections only if the merge then had no conflict. It removed the second and third fault, but not the last.

## Cost

None.

## Tests

`merge/corrected_violation_is_false_conflict` and `merge/corrected_referenced_value_is_false_conflict` are expected failures.
The other scripts pass, as do the tests in
`crates/client/tests/client/corrected_conflicts.rs`.
