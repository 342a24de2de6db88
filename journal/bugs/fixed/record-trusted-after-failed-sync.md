# A record whose sync had failed counted as durable after a kill

## Who found it

The store's own seeded test, which was then weakened ([../../decisions/clone-writes.md](../../decisions/clone-writes.md)). The clone report, by a model, showed it on ext4.

## How it showed

`clone/kill_after_failed_fdatasync_loses_commit`: the repeated commit reported success, and its table was `corrupt` after an unmount.

## Cause

Linux marks the pages of a failed sync as clean and reports the error only to descriptors that were open. A process that died before it marked the segment hid the failure. A repeated put, `contains_chunk` and the collector's choice among copies then relied on the page cache.

## Fix

A sync sets a flag in the segment's header first, and clears it after a success. While any flag is set, all three paths distrust the segment: a put writes the record and its bucket again, a confirmation becomes a put, and the collector prefers another copy and rewrites the segment. The check needs no lock. A failure before it has left a flag, and a later one is reported to the descriptor that is already open.

A flag holds a digest of the boot ID, since only the page cache can mislead. Older releases ignore those bytes, so the format version stays.

## Attempts that failed

An earlier attempt fixed only the put. A synced length was rejected on paper: the next process's successful sync would move it past the unwritten records.

## Cost

Each sync of a segment also dirties the header page and takes a byte lock. A process that is killed during a sync makes the next collection rewrite that segment. Speed was not measured.

## Tests

`failed_syncs.rs` has one test for each path. `acknowledged_chunks_survive_spills_collections_and_power_losses` injects a failed sync and a kill in one process again.
