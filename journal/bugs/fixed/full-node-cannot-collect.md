# A node on a completely full disk freed no garbage

## Who found it

The independent check of rollouts at the limits, by a model.

## How it showed

A node that started without any free space kept its retired versions, and refused bulk pushes until the operator freed space.

## Cause

A node collected only while it served, and the collector wrote the trees that are in memory before it traced them. Both need free space.

## Fix

The collector takes the references of the unwritten nodes as roots, and writes nothing. A node with less than 128 MiB free also collects while it does not serve,
once its state is loaded.

## Cost

A node that is short of space while it catches up can collect the chunks of an interrupted copy, and then fetches them again. Each collection saves up to three writes of
the trees in memory. It was not timed.

## Tests

`storage/node_on_full_disk_collects_garbage`, and `retained_chunks_reach_all_that_unwritten_trees_need` in crates/tree/tests/tree/persistence.rs.
