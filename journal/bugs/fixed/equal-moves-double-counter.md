# A row that both sides moved had its counter doubled

## Who found it

The tester of the core, a model.

## How it showed

A migration moved closed issues to an archive. A late commit closed an issue, and a newer commit moved the same issue by hand.
After `--ours`, its `MERGE SUM` cell was 20 instead of 10 (`equal_moves_to_archive_double_counter`).

## Cause

The choice undid the newer delete, which is the write that the `moved` conflict is about. The newer insert stayed, and
concurrent inserts add up.

## Fix

If the losing side deleted the row and inserted one of the rows that it has become, and that table has a counter, the insert is
undone too (`resolution/equal_moves.rs`). Its children stay, because the migration's copy is the same row. [A later fix](equal-moves-discard-insert.md)
limits that to `--theirs`.

## Attempts that failed

Undoing the insert also discarded the remote's later increment of the archived row. `--ours` now refuses in that case, and
`--theirs` keeps the move and the increment.

## Cost

That refusal. Two commits of one version that both insert the archived row still add up, as concurrent inserts do: nothing
records that an insert into one table and a delete from another are a move.

## Tests

`crates/client/tests/client/equal_moves.rs`, and the script in `crates/cli/tests/regressions/migration`.
