# A resolution addressed a row that was separated because of it

## Who found it

The command model, with seed 724. A model found the loss while it reduced that history.

## How it showed

`ours` restored a row whose content key an edited row had taken, and the two then violated a UNIQUE constraint. One side of that
conflict failed with "commit is invalid". `resolve --sql` deleted both rows when it deleted one.

## Cause

All choices of a merge form one commit. The commit that separates the two rows follows it, because only the first choice makes them collide.
The second choice therefore amended a descendant of its own commit, or wrote a key that both rows still shared there.

## Fix

Such a choice or statement is refused and changes nothing (`merging/separated_rows.rs`). The hint leads to the other side, or to a new merge.

## Attempts that failed

None. A second resolving commit after the separation would need a new format of stopped merges, and was not built.

## Cost

Both sides of such a conflict can be refused. The user then corrects the row with a commit, or starts again with the other side.

## Tests

`choice_cannot_address_a_row_that_an_earlier_choice_has_separated` in `crates/client/tests/client/migrated_reinserts.rs`, and the script
`migration/sql_deletes_both_rows_that_a_choice_separated`.
