# Repeated `ours` kept a column that a migration had derived from the loser's write

## Who found it

[The test of the fixes of the leader](../../checks/testing-the-fixes-of-the-leader.md), by a model that compared two builds. No release has the bug.

## How it showed

Two clones took turns on one cell with `--on-conflict ours`, across a migration that ran `UPDATE t SET note = 'n' || value`. From about the fifteenth turn on, the winner's
`note` became that of the other clone. Rows that the migration had selected by that cell behaved alike.

## Cause

[The bound on amendments](repeated-ours-amends-older-version.md) left the writes at the older version as the loser had them. It assumed that the winner's newer updates hide those writes.
They hide only the cell itself.

## Fix

A choice leaves the older writes only if that changes no row of the newest version. If no later migration reads the column, that follows from the plans. Otherwise the choice merges
both ways and compares the rows. The leader makes no such trial, because one of the two merges is late. It leaves the resolution to the clone. [The decision](../../decisions/restored-chains.md#older-writes-that-a-migration-reads) has the options.

## Attempts that failed

None was built.

## Cost

The bound holds as before if no migration reads the column. If the derived values are equal, it holds after one resolution by a clone, with two more merges.

If they differ, the rows themselves alternate, so each resolution is a late commit, as before the bound, and makes two more merges. Its number of amendments is constant,
but the records that it reads grow with the dispute. Not timed.

## Tests

`merge/repeated_ours_keeps_column_derived_from_loser`, and `winner_of_long_dispute_keeps_what_migrations_derived_from_its_older_write` in `history/tests/history/leader_cost.rs`,
which has a derived column, selected rows, three clones and two migrations.
