# A recovery across a migration counted a counter's initial value twice

## Who found it

The test of all orders of a recovery in three parts; see `recovery-in-three-parts.md`.

## How it showed

The oldest part inserted a counter at 3, and the others added 200 and 300 after a migration. Recovered in the order middle, newest, oldest, it was 506.

## Cause

`ours` in the middle part had written the whole row, without a base row. When the insert arrived, the merge asked only whether the newest write had seen
the new base row. That update had, so there was no conflict, and the counter added the base to the resolution that already held it.

## Fix

A resolution after lost commits conflicts if it has not seen the base row itself. `theirs` then replays the writes in their order.

## Attempts that failed

None.

## Cost

One more conflict in such a recovery.

## Tests

`three_parts_of_a_lost_history_give_its_rows_if_only_the_oldest_is_out_of_order` and `remote/recovery_across_migration_counts_insert_twice`.
