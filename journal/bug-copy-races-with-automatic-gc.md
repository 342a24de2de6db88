# A copy of a clone raced with the automatic collection

## Who found it

The clone report, by a model.

## How it showed

`clone/copy_races_with_automatic_gc`: a copy that starts right after a command lacks segments.

## Cause

The automatic collection outlived the command that started it, and removed segments while they were copied.

## Fix

The collector reports on a pipe when it has finished with the store inside the clone, and the command exits only then. It holds no
lock while it waits. If the collector has to wait for another writer for more than 1 s, it reports at once, so that no command
waits for a paused process.

## Attempts that failed

Deferring the removal to the next command was rejected without code. It needs a stored list of files to delete, which a restore in
place can combine with an older state that needs them.

## Cost

A write that starts a collection of the clone's own store exits later by the time of that collection, which copies at most 100
MiB/s. A rekey of 5 million events
takes 15 s instead of 3 s, at equal CPU time. A shared store is still collected in the background, so a copy of that store needs `gc` first. So does a copy
after a collection that had to wait for another writer.

## Tests

`collection_has_removed_the_segments_of_a_clone_when_the_write_that_started_it_exits` in `crates/cli/tests/cli/maintenance.rs`.
