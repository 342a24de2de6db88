# After `ours`, a child can refer to the row that reused its UNIQUE value

## Who found it

The tester of the fixes, a model.

## How it showed

Our side gives a referenced UNIQUE value to another row, and wins a cell conflict on either of the two rows. A child that only the
other side had then refers to the row that took the value.

## Cause

From reading: the check takes every commit that descends from the child's author for a decision on that child, and a resolution
descends from it.

## Fix

None yet.

## Attempts that failed

None was made, for lack of time.

## Cost

None.

## Tests

The scripts merge/losing_rename_leaves_child_with_reused_value.sh and merge/ours_in_cell_conflict_hides_reuse_of_unique_value.sh,
which fail.
