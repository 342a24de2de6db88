# An upgraded node rebuilt its index at every start

## Who found it

A model tester of the fixes.

## How it showed

After the upgrade from f550863, the second start of a node with 21 branches took 487 clock ticks of CPU time, where fewer than 20 are expected.

## Cause

[The rebuild](upgraded-index-lacks-deletes.md) reads the log of each branch, and its result stays in memory until the next regular checkpoint.

## Fix

A rebuilt index makes a checkpoint due as soon as the node has applied an entry.

## Attempts that failed

None was made.

## Cost

One checkpoint after the upgrade. The first start still reads the entries that branches share once for each branch.

## Tests

`remote/upgraded_node_writes_checkpoint_of_rebuilt_index`, and `remote/upgraded_node_rebuilds_index_at_every_start` with f550863 as
`ANABRANCH_RELEASED_BINARY`.
