# `ours` could not delete a row whose children a migration had rekeyed

## Who found it

The tester of the core, a model.

## How it showed

`migration/ours_delete_against_late_set_null_is_refused_after_rekey`: we deleted an issue, and a late commit deleted its owner with
`SET NULL`. `ours` was refused because of the issue's comments, but only if a migration had rekeyed them.

## Cause

Retracting the `SET NULL` leaves a dangling reference at the old version, so the merge deletes the issue there provisionally. Its children
follow only if a newer version has deleted them under the same key.

## Fix

The children of a provisionally deleted row are traced through the migrations, and follow it if one side has deleted all their copies.

## Attempts that failed

None.

## Cost

None.

## Tests

`rekeyed_children_follow_a_delete_that_wins_against_a_late_set_null` in `crates/client/tests/client/migrated_deletes.rs`, and the script.

## Open

`ours` is still refused if our side gave a child another parent at the newer version (`ours_delete_is_refused_after_move_of_child`, an
expected failure, by a model tester). The old version would need that update, and [moving corrections there](../open/corrected-violation.md)
was built and undone because it lost rows.
