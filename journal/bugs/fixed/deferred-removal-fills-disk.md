# Garbage that awaited the next write made that write fail

## Who found it

The [test of the fixes of stores](../../checks/testing-the-fixes-of-stores.md), by a model.

## How it showed

A clone replaced a table of 30 MB on a disk of 80 MiB. The third replacement and each repetition failed with `disk_full`, although the collector had found 30 MB dead. The build before
the [deferred removal](../../decisions/background-collection-only-adds.md) fails in the same way.

## Cause

A write removed the listed segments when it saved its state, and so after it had stored its chunks.

## Fix

A write removes them when it takes the clone's lock, closes its views of them, and takes the lock again. A transaction that has begun without the lock still frees them only at its commit.

## Cost

A write looks for the list once more. A pull or a statement that changes nothing now removes the segments too, so it counts as a write for a running copy.

## Tests

`storage/deferred_removal_fills_disk`.
