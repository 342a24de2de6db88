# A choice undid key updates, inserts and deletes that no conflict had named

## Who found it

The token model.

## How it showed

A commit renumbered a project and one of its issues. When the project's key lost a conflict, the issue silently lost its key too. So did
an unrelated row beside an undone swap, and a renumbered row that lost a `unique` conflict. A restored swap removed a new row under one of its keys.

## Cause

A key update copies the whole row, so undoing one of its cells undoes the move. `resolve` decides the conflicts that follow from a
choice without listing them, and those can reach any row.

## Fix

One check of the finished resolution, in `resolution/side_effects.rs`. It starts from the rows of the listed conflicts, and follows exchanged
keys, foreign keys and the lineage. An undone insert, direct delete or key update of any other row is an `undone` conflict, which the same
side accepts.

It is a conflict and not a refusal because the cause can be an earlier `resolve`. A refusal would then reject both sides.

## Attempts that failed

Writing the moved row again has the faults that key-update-takes-other-cells.md lists. The first check knew only the former parent of a
restored row, so a policy stopped at its new one. A model tester found that (`policy_stops_at_deleted_parent_of_moved_child`).

## Cost

`--on-conflict` stops at these conflicts, also for `theirs`. A stopped merge records the named rows, so its format version is 3. Updates of single cells are
not checked.

## Tests

`key_update_that_no_conflict_names_is_undone_only_with_consent` in crates/client/tests/client/side_effects.rs, the histories in
`model/tokens/fixed_bugs`, and the script merge/losing_key_update_takes_that_of_child.
