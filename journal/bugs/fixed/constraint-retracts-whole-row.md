# A constraint conflict retracted every write to its cell

## Who found it
The merge report, by a model.

## How it showed
One clone created an issue and later set its milestone, while another deleted the milestone. `sync --on-conflict ours` deleted the
whole issue (`constraint_resolution_deletes_whole_row`, also `_with_unique`). With a UNIQUE cell, an earlier harmless value was
retracted too, the restored value collided with an unrelated row, and the next round deleted that row
(`unique_resolution_deletes_unrelated_row`).

## Cause
A constraint conflict undid all writes of the losing side to the cell, its row's insert included. The loop that applies a policy then
decided every further conflict the same way, also those that it had caused.

## Fix
Only the newest write to each cell loses, and the merge is repeated. Increments all lose, because none replaces another.

`Resolution::list_origins` classifies each conflict of a later round. If the resolution has undone a write to its cells, and the same
side would now discard values that do not depend on a removed row, `--on-conflict ours` stops with status 3. That also covers an edit
under a key whose update has lost. `theirs` goes on, because it promises the rows of a history without our writes.

## Attempts that failed
The first rule stopped whenever the winner had no write to an amended cell. It broke two tests in which the winner's value is a write
that both sides have and that the resolution restores, or in which a conflict had already named the row. Both are now exempt.

## Cost
An unattended `ours` can stop where it used to finish. In 1,500 random pulls of a tracker with four issues, `ours` stopped in 3 of 731, as it
did at f550863, and `theirs` in none of 769. Twelve pulls gave other rows, each because a write now stands that used to be lost.

A later round reads the history of each conflicting row once more; the time
was not measured. No format changed.

## Tests
`crates/client/tests/client/resolution_scope.rs`: `update_that_violates_a_constraint_loses_without_the_insert_of_its_row`,
`earlier_value_of_a_unique_cell_stands` and the two `ours_stops_before_…` tests.
