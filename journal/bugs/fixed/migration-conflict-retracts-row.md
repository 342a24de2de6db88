# A `migration` conflict retracted all of the losing side's writes to its row

## Who found it
A tester of the core, a model.

## How it showed
A migration built a UNIQUE index on a computed or renamed column. `ours` retracted the other side's e-mail address, and with it an
acknowledged name and an increment (`ours_retracts_unrelated_cells_after_computed_column`). When a late update made a migration drop its
row, `theirs` also retracted the writes to the row's other cells (`theirs_retracts_unrelated_cells_of_dropped_row`).

## Cause
Such a conflict names no column, or one of the next version. The choice then fell back to the whole row.

## Fix
`resolution/trials.rs` asks the merge itself. It repeats the merge with all losing updates of the rows undone, and then once for each
column with that column kept. A column whose updates do not bring the conflict back stands. Of the others, only the newest write loses.
The same applies to a merged row that exceeds a size limit. A wrong verdict corrects itself, because the conflict returns in the next round.

If only the remote can find the conflict, as with a staged migration, `ours` is refused unless the named columns explain it. `theirs` then
still retracts our writes to the row.

## Attempts that failed
None. Reading the columns from the migration's data flow was rejected without a trial: a column that any statement reads would lose.

## Cost
A round with such conflicts merges twice, and once more for each column that the losing side updated in their rows. A row with one losing
write needs no trial. The time was not measured. No format changed.

## Tests
The two `only_the_cell_that_makes_a_migration_…` tests in `crates/client/tests/client/resolution_scope.rs`.
