# A recovery in three parts gave wrong values

## Who found it

A tester of the operator's tools, a model, and its fuzzer.

## How it showed

`remote/third_recovered_part_restores_replaced_maximum`: a `MAX` cell took a value that had been replaced twice. In the fuzzer,
`theirs` in the middle clone retracted an acknowledged update of a row whose insert was still lost.

## Cause

The merge of the third part did not find the graft. The middle clone is older than the remote's part and newer than the lost one,
so no side was right for all of its conflicts.

## Fix

The graft stays above the prefix; see `recovery-resurrects-deleted-rows.md`. While commits are lost, a conflict on rows that
the log has not written takes the clone's rows with either side. `theirs` orders the writes by the parts that they belong to, and
not by their arrival.

The model that tested this fix showed that the last part lost to the resolutions of the first two, which only repeat its ancestors
(`remote/third_recovered_part_loses_to_resolutions`). `ours` now writes the clone's row over them, and a `MERGE` rule that would keep
their value conflicts. `theirs` skips a resolution whose row is the result of the writes before it, so that it does not hide a part
that arrives later (`remote/middle_part_recovered_last_loses_increment`).

The mixed orders still failed where a choice had fallen back to retracting an older part's write:

- The retraction later won against the middle part (`remote/middle_part_recovered_last_keeps_former_key`). If the log has only such
  retractions, `theirs` now takes the rows of that part. A revert still wins: its author had pulled the write.
- A retracted delete restored its children, although a lost commit had only reinserted the parent. `theirs` now writes the parent, and
  skips that write once the reinsert arrives. An unpushed delete is still retracted.
- `ours` undid a key update, or uncovered a replaced maximum (`remote/ours_after_recovery_across_migration_keeps_maximum`). It now writes
  the conflicting cells, or the parent of a conflicting reference.

## Attempts that failed

Writing the whole row for a conflict between two updates hid the increments of a still older part. Only the conflicting cells are
written now.

Writing the parent also for a delete of an older version kept the children deleted. But that write hid the reinsert, so the parent kept
the backup's values in 2 combinations. That was undone.

`ours` first wrote the cells of every conflict. A later edit of such a cell then conflicted with that write, as a model tester showed
(`remote/ours_in_recovery_conflicts_with_later_edit`). It now does so only against a key update, or under a rule across a migration.

## Cost

`theirs` cannot discard a recovered write that meets only lost commits; `revert` can.

All six orders give the lost rows in all 729 combinations, without a migration and with one after the oldest part.
`recovery-restores-deleted-child.md` lists the cases that still fail.

## Tests

The `three_parts_of_a_lost_history_give_its_rows` tests in `crates/client/tests/client/recovered_rows.rs`, and
`third_part_of_a_lost_history_does_not_restore_a_maximum_of_the_first` in `crates/client/tests/client/backups.rs`.
The latter fails if the graft joins the prefix (`has_lost_ancestors` in `merge/placement.rs`). That fix precedes the commit that added the test.
`later_edit_of_a_cell_does_not_conflict_with_the_recovery_of_its_value` in `recovered_rows.rs` fails if `ours` writes the cells of every conflict.
