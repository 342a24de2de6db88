# A cell conflict discarded the other cells of an equal insert

## Who found it

The tester of the core, a model.

## How it showed

Two clones inserted the same row and then wrote different owners. `theirs` also discarded our increments and our other updates of
that row.

## Cause

Our insert is concurrent with their update, so it counted as a conflicting write. Its retraction took every later update with it.

## Fix

If the inserts are equal in the columns without a rule, and the loser has changed another cell or may have unmerged writes, its
insert stands. Its updates of the conflicting cells are retracted, and the resolution then writes the winner's values over the
inserted ones.

## Attempts that failed

None. Retracting one cell of an insert was rejected on paper, because every reader of a write takes an insert for all of its
cells.

## Cost

In this case `theirs` writes a cell, so a third clone's concurrent write of another value to it conflicts, as it would with the
insert itself.

## Tests

`losing_side_of_equal_inserts_keeps_its_writes_to_other_cells` and the test after it in
crates/client/tests/client/resolution_writes.rs, and the script merge/cell_conflict_discards_updates_of_equal_insert.sh.
