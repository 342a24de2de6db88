# Children did not follow the retraction or restoration of their parent's insert

## Who found it
The merge report and the admitted report (K4), by models.

## How it showed
Two clones created different issues under one key. After `theirs`, our labels belonged to their issue
(`theirs_keeps_children_of_retracted_insert`). When opposite resolutions met, the winner's row returned without its comments
(`restored_parent_lacks_children`).

## Cause
Children were found only through a later foreign key conflict. There is none if another row has the referenced value, or if the child is
the row that is missing.

## Fix
`resolution/children.rs` looks the children up in the sides' own rows. If the winner has another row with a value that a losing write
provided, `theirs` retracts the references that followed that write, as the manual promises. `ours` is refused, because it could only
redirect or delete acknowledged rows; `--theirs` and `--sql` remain. Children that both sides have are exempt, and so is a row that
`--sql` has written. A restored insert brings back the winner's children that were retracted with it.

## Attempts that failed
The first version took any two inserts of one key for different rows. A tester, a model, showed that two clones which insert the same issue and later
disagree on its owner then lost a comment under `theirs`, and stopped under `ours` (`cell_conflict_discards_children_of_equal_insert`). Inserts that are equal in
all columns without a rule are now one row, and keep the children of both sides.

## Cost
An unattended `ours` stops if both sides inserted one key with different cells and only the other side gave it children. Speed was not
measured. No format changed.

## Tests
`theirs_retracts_the_references_to_our_retracted_row` and the four tests after it in `crates/client/tests/client/resolution_children.rs`.
