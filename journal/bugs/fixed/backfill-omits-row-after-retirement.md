# A backfilled count omitted a row that won against a retired delete

## Who found it

The model tester of the core.

## How it showed

An edit won against the retired delete of a comment. The comment returned, and its issue's backfilled count lacked it.

## Cause

A retired write cannot be retracted, so the resolution inserts the row again. The decrement that the migration derived from the delete stays.

## Fix

The choice is refused if a migration looked up the row's table and computed a `MERGE SUM` column of its parent. `resolve --sql` inserts the row and corrects
the counter.

## Attempts that failed

None. An earlier version, which was not released, compared the parent's cells in the two bases, where a late insert and a late delete would cancel.

## Cost

An unattended `--on-conflict ours` stops at such a conflict, even if the backfill did not count that row. A counter in a rebuilt table, or in one that is
not the row's parent, is not found.

## Tests

`row_is_not_written_again_if_a_backfill_has_counted_its_retired_delete` in crates/client/tests/client/retired_writes.rs, and
`merge/ours_against_retired_delete_keeps_decrement_of_backfill`.
