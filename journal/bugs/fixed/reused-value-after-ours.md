# After `ours`, a child referred to the row that reused its UNIQUE value

## Who found it

The model tester of the fixes.

## How it showed

Our side gave a referenced UNIQUE value to another row, and won a cell conflict on either of the two rows. A child that only the
other side had then referred to the row that took the value.

## Cause

The check took every commit that descends from the child's author for a decision on that child. A resolution descends from it, and
so does a rename whose cascade the resolution undoes.

## Fix

A resolution that only repeats a concurrent value decides on no child. Neither does a commit that had the reference with another
status than it has now. The child is then a conflict of its own.

## Attempts that failed

None.

## Cost

`resolve --sql` that assigns exactly one side's value gets that conflict too.

## Tests

`choice_in_a_cell_conflict_does_not_hide_the_reuse_of_a_unique_value` in crates/client/tests/client/replaced_parents.rs, and the
scripts merge/losing_rename_leaves_child_with_reused_value.sh and merge/ours_in_cell_conflict_hides_reuse_of_unique_value.sh.
