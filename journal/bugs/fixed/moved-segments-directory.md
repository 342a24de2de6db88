# `serve` loses commits after only `segments` was moved

## Who found it

A model that tested the latest fixes.

## How it showed

The `segments` directory of a clone's store was moved to another file system while `serve` was idle. Its next large commit was confirmed and lost.

## Cause

[The check for a moved store](moved-store-loses-commits.md) looks only at the control file.

## Fix

After each sync of a segment, the store compares the open file with the one at its path. If that is another file, or if an open segment has no
path, the unsynced records are appended to another segment, as after a failed sync. A bulk writer fails if its segment was replaced. A clone also
reopens its own store if a segment was replaced.

## Attempts that failed

The first version hid a deleted segment from a node's inventory check if the inventory did not list it yet, which a model tester read from the code.
`deleted_segment_that_the_inventory_lacks_is_reported_after_a_later_sync` failed with that version. At first a clone examined only its own store, so after a move
in a shared store the syncs of a running `serve` failed with `missing` (`clone/serve_misses_chunks_after_move_of_shared_segments`). It now also examines the
oldest and the newest open segment of the shared store, which costs the same for a store of any size.

## Cost

Two `stat` calls for each synced segment, and two for each open segment when a clone revalidates its store. Speed was not measured.
A move that overlaps a write can still copy a segment before the write and delete it afterward.

## Tests

`sync_does_not_confirm_chunks_that_only_an_unlinked_segment_has` in crates/store/tests/store/inventory.rs, and the script clone/serve_writes_to_moved_segments_directory.sh.
