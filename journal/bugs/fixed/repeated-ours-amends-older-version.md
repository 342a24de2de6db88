# Repeated `ours` kept amending the writes from before a migration

## Who found it

The model that fixed [the growth of repeated resolutions](repeated-ours-grows.md), in a variant of its test.

## How it showed

Two clones took turns on one cell with `--on-conflict ours`, also across a migration. From then on the leader refused each push, and the clone made
a late resolution that read more amendments than the last (`remote/repeated_ours_after_migration_slows_every_sync`).

## Cause

The guard requires the older writes below an update to have the status that its author saw. Each resolution gave them the winner's view, which made
the other clone's next update stale.

## Fix

A choice leaves an older cell alone if the losing side has only amended its writes, each of those has eight amendments, and the winner has eight updates in effect at the newest version.
The guard accepts that, because the choice has confirmed the winning update with the present status in view. [The decision](../../decisions/restored-chains.md#the-writes-of-older-versions) has the options.

## Cost

If all updates at the newer version are reverted, the cell shows the older write that the last such resolution had kept, which can be the other clone's.
A column that the migration derived from the cell showed that write at once, which [was a bug](repeated-ours-keeps-derived-column.md). The winner's earliest updates at the newer version must be reverted in one command.

## Tests

The script, and `dispute_that_began_before_migrations_stops_amending_the_older_versions` in `history/tests/history/leader_cost.rs`, which counts
amendments and records through a backfill, a rekey and two migrations, and reverts each winner.
