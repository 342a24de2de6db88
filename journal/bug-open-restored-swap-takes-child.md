# A restored swap of keys gives a child to another row

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`merge/restored_swap_and_key_update_take_child_of_other_row`, in 3 of 1,252 random histories.

## Cause

It is not known.

## Fix

None yet.

## Attempts that failed

None were made.

## Cost

None.

## Tests

The scripts named above, which are expected failures.
