# `ours` discarded some cells of a key update

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`ours` undid a swap together with an edit of one of its rows, and a key update together with its other cells if we had moved that
row too. It also replaced a `MERGE MAX` value of the undone commit with our lower one.

## Cause

`check_cells_of_key_updates` needed the column in the deltas of both keys, but the net change of a swap omits equal cells. It skipped a row that
the winner had moved, and accepted any write of the winner to the cell, whatever its rule.

## Fix

The check reconstructs the whole row before and after the commit from the loser's rows. It follows the winner's row through its key
updates, and applies the column's rule to the two values.

## Attempts that failed

The first version skipped a row that we never had, and compared `MERGE MAX` values across a migration that scaled them. A model tester found both
(`ours_drops_cells_of_key_update_of_their_new_row`, `ours_against_key_update_lowers_scaled_maximum`).
The second also refused a row that we had moved and deleted (`ours_deletes_a_row_whose_key_update_has_lost`).

## Cost

`ours` stops in those cases. `theirs` works, and so does `--sql` that updates the key.

## Tests

`ours_does_not_discard_the_other_cells_of_a_row_that_both_sides_have_moved` and the three tests after it in crates/client/tests/client/refused_choices.rs.
The scripts in merge are ours_against_key_swap_drops_cell_that_was_equal, ours_key_update_drops_other_cells_of_their_key_update and
ours_against_key_update_lowers_maximum.
