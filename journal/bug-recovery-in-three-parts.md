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

The graft stays above the prefix; see `bug-recovery-resurrects-deleted-rows.md`. While commits are lost, a conflict on rows that
the log has not written takes the clone's rows with either side. `theirs` orders the writes by the parts that they belong to, and
not by their arrival.

The model that tested this fix showed that the last part lost to the resolutions of the first two, which only repeat its ancestors
(`remote/third_recovered_part_loses_to_resolutions`). `ours` now writes the clone's row over them, and a `MERGE` rule that would keep
their value conflicts. `theirs` skips a resolution whose row is the result of the writes before it, so that it does not hide a part
that arrives later (`remote/middle_part_recovered_last_loses_increment`).

## Attempts that failed

Writing the whole row for a conflict between two updates hid the increments of a still older part. Only the conflicting cells are
written now.

## Cost

`theirs` cannot discard a recovered write that meets only lost commits; `revert` can. Only recoveries from the newest part to the
oldest are tested in all combinations. The two mixed orders still fail
that matrix. If the middle part is last, 3 of 729 combinations give a wrong parent row, and some restore a deleted child
(`remote/middle_part_recovered_last_keeps_former_key`, an expected failure). If the newest part is last, `ours` is refused for some key
updates, and without key updates and child inserts 5 of 343 combinations keep a replaced maximum.

## Tests

`three_parts_of_a_lost_history_give_its_rows` in `crates/client/tests/client/recovered_rows.rs`, and
`third_part_of_a_lost_history_does_not_restore_a_maximum_of_the_first` in `crates/client/tests/client/backups.rs`.
