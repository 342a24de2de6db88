# A node did not restore deleted segments that its inventory did not list

## Who found it

A model that [tested the restoration of segments](../../checks/testing-the-restoration-of-segments.md).

## How it showed

A sole voter lacked acknowledged rows after an orderly stop, in each of these cases:

- The deleted segment had just been written by a build or a collection.
- The inventory was absent, as during the scrub after a truncation.
- The disk was full at the first attempt to restore the file.
- The directory `segments` was deleted too.

## Cause

[The first fix](sole-voter-loses-deleted-segments.md) told a deleted sealed segment from a collected one only by the inventory. That lists a segment late, and every failed restoration removes it.
Nothing created the directory again.

## Fix

A node [tracks each segment](../../decisions/tracking-segments.md) from its creation until a collection removes it. A tracked segment without a path is lost. It is reported once, and restored at any poll at which the disk
has room and no writer has it locked, or at the shutdown. The restoration creates the directory. A collection removes nothing more once a segment has been deleted since its marking,
and a scrub creates no inventory if a file was lost since its start.

## Cost

A node has one more descriptor for each segment, and makes one more `stat` for each at a check or an update of the inventory. A restoration syncs one more directory. It was not timed.

## Limits

A sole voter still loses a deleted file if it is killed before the restoration ends, or if it stops while its disk has no room for the copy.

## Tests

`storage/deleted_segment_of_build_is_not_restored`, `storage/segments_deleted_with_inventory_are_not_restored`, `storage/segment_deleted_on_full_disk_is_not_restored`,
`storage/deleted_segment_directory_is_not_restored`, and the tests of a tracked store in crates/store/tests/store/inventory.rs.
The tester's scripts that delete a file during a collection and during a scrub pass too. They are not in the suite, because they depend on when those run.
