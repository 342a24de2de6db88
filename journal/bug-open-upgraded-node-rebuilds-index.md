# An upgraded node rebuilds its index at every start

## Who found it

A model tester of the fixes.

## How it showed

After the upgrade from f550863, the second start of a node with 21 branches took 487 clock ticks of CPU time, where fewer than 20 are expected.

## Cause

[The rebuild](bug-upgraded-index-lacks-deletes.md) reads the log of each branch, and its result stays in memory until the next regular checkpoint.

## Fix

None yet. The rebuild stays, because a child can pass to another parent without it.

## Attempts that failed

None was made.

## Cost

None.

## Tests

`remote/upgraded_node_rebuilds_index_at_every_start` fails only with f550863 as `ANABRANCH_RELEASED_BINARY`. CI uses d29060c, so it may pass.
