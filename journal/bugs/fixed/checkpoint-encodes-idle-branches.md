# Each checkpoint encoded every branch

## Who found it

The model that [gave each branch its own object](database-record-too-large.md).

## How it showed

A checkpoint encoded and hashed all trees of all branches, so its work followed the number of idle branches and not the pushes since the last one.

## Cause

Nothing remembered the object of an unchanged branch.

## Fix

The node keeps a weak pointer to each log with the object that the last checkpoint has for it. An edit gives a log another address. An object is reused only while that checkpoint is a root of the collector,
and only if the store still has it.

## Cost

About 60 bytes for each branch. A scrub, a backup and a spill of the state still encode everything.

This does not address the memory of many branches: with `remote/branch_count_stops_checkpoints`, a release build needed 1.6 GiB before the fix, for 1.8 million trees, and it was not measured after it. One branch
with about 1.4 million trees would still exceed the limit of a chunk, which no test shows.

## Tests

`checkpoint_encodes_only_the_branches_that_have_changed_or_lost_their_object` in `server/src/state/stored_database.rs`.
