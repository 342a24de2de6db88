# Choices over key updates that the check of a resolution misses

## Who found it

The token model, and a model tester for the script.

## How it showed

| History in `model/tokens/fixed_bugs`, or script | Failure |
|---|---|
| 1. Fixed | See [ours-deletes-insert-at-converted-key.md](ours-deletes-insert-at-converted-key.md) |
| 2. `twice_moved_row_is_duplicated` | A row that moved twice is under its first and its last key, if new rows had taken both vacated keys |
| 3. `undone_swap_loses_child_across_migration` | `theirs` against a swap loses our new child |
| 4. `rekeyed_child_passes_to_moved_parent` | A child that returns across a conversion of its keys refers to a row that moved to its parent's key |
| 5. `choice_undoes_unlisted_delete_of_same_commit` | A restored row brings back another parent of the same commit without listing it |
| 6. `opposite_choices_mix_shifted_rows` | After opposite choices for one shifted key, a row has the reference of its neighbor |
| 7. `update_is_lost_with_shift_of_rebuilt_table` | An update is lost if a concurrent choice undoes a shift beneath a migration that rebuilt its table |
| 8. `both_sides_are_refused_after_first_choice` | Both sides are refused for a second conflict, and `--sql` finds no row under its key. Nothing is lost, and the hint names `merge --abort` |

## Cause

The [check](resolution-undoes-unnamed-writes.md) does not follow a row through a migration that changes its key, and compares no cells.
Case 8 is new with the [refusal that keeps the cells of a swap](ours-drops-cells-of-key-update.md).

## Fix

The merge guard replaced that check. All of these histories pass with it.

## Attempts that failed

Each was built and run on its case. Those for 3 to 5 also ran 106 tests of resolutions.

| Case | Change | Result |
|---|---|---|
| 2 | Undo a key update even if the insert of its former key is retracted | The row is still duplicated |
| 3 | Report every retracted insert whose row had moved | It passes, but two tests fail |
| 4 | Let only the sides' rows clear a reference that a migration computed | It passes, and so do the tests |
| 5 | In `is_revealed`, list every removed parent of a restored child | The same |

The changes for 4 and 5 came too late for the full suite, the model runs and an independent test, so they are not in the release.
Cases 6 to 8 were not attempted.

## Cost

None.

## Tests

`edits_that_met_fixed_bugs_pass`.
