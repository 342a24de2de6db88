# `ours` still discards some cells of a key update

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`merge/ours_against_key_swap_drops_cell_that_was_equal` and `merge/ours_key_update_drops_other_cells_of_their_key_update`.

## Cause

`check_cells_of_key_updates` needs the column in the deltas of both keys, and skips a row that the winner has moved too. The tester read this from the code.

## Fix

None yet.

## Attempts that failed

None were made.

## Cost

None.

## Tests

The scripts named above, which are expected failures.
