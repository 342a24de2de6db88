# A store that was moved during a write lost that write

## Who found it

The independent check of the client host, by a model.

## How it showed

With the steps of `mv` across file systems, the mover copied a segment, a commit was appended to the original and confirmed, and the mover deleted the
original. Reads then failed with `missing`.

## Cause

The only file with the write was in the directory that the mover deletes, at a time when no process of the clone runs.

## Attempts that failed

Two earlier analyses concluded that only a second copy of every write could help. They overlooked that a second name suffices.

## Fix

A clone [links each segment that receives its own work](../../decisions/linking-written-segments.md) beside the store. When it finds that its store is a copy,
it adds the records that only the linked originals have. [A store that is already on another file system](../open/store-deleted-during-write.md) gets no link.

## Cost

No sync. A put into the store costs a `stat` and a `link` more, and opening a clone lists its directory. A commit that fits in the state file makes no put.
A copy that does not preserve hard links holds the linked segments twice until its first use. It was not timed.

## Tests

`storage/store_moved_during_write_loses_commit`, and crates/store/tests/store/segment_links.rs for bulk writes, a collection during the move and expiry.
`storage/verify_reports_loss_after_power_loss` kills a collection at its second `unlink`. It now counts only those of segments, which it had assumed all to be.
