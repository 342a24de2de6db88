# A resolution gave a child to another row

## Who found it

The tester of the fixes of resolutions and claims, a model, and the token model.

## How it showed

`merge/restored_swap_and_key_update_take_child_of_other_row`, and property 2 of the token model in 9 of 2,000 histories.

## Cause

There were several. A choice restored a child without the key update of its parent, applied `ON UPDATE CASCADE` for the wrong row, or
wrote a reference again. The merge finds only references that are concurrent with a change of their key, and a resolution descends from both sides.

## Fix

One check of the finished resolution, in `resolution/identities.rs`. It follows each affected parent back through its key updates to its
origin. A reference must lead to the origin that its author or a side meant. Otherwise the merge stops with a `foreign_key` conflict.

## Attempts that failed

At first a side could win these conflicts, and they were checked at every version. A reference that a newer version had corrected then cost
the child under `theirs`. Now only `--sql` resolves them, and a reference is checked at the last version that has its keys.
The check also took two concurrent inserts at different versions for the newer row. A model tester found that false conflict (`ours_late_insert_conflicts_with_own_child`).

## Cost

One lookup for each affected parent, and a few for each child of a key that several rows have had. The remote does not run the check. It skips
references to UNIQUE values and to content keys, and key updates whose commits do not record which keys belong together.

## Tests

`restored_swap_does_not_give_a_child_to_another_row` in crates/client/tests/client/side_effects.rs, the histories in `model/tokens/fixed_bugs`, and the script.
