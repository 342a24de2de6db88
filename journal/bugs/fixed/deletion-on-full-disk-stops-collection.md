# A deletion on a full disk stopped all collections

## Who found it

A model that [tested the restoration of segments](../../checks/testing-the-restoration-of-segments.md).

## How it showed

Someone deleted a segment of a node whose disk was full of retired versions. Pushes failed with `disk_full` for the 150 s of the test.

## Cause

The segment could not be restored, so no collection ran until a scrub had ended. The scrub needed the space that a collection would have freed.

## Fix

A collection also marks through the [tracked](../../decisions/tracking-segments.md) segments that have no path, so it waits for a scrub only if records are unreadable, as after a truncation.
It prefers every other copy of a chunk, because one in a deleted file is not durable.

## Cost

None beyond that of the tracking.

## Tests

`collection_marks_through_a_deleted_segment_and_keeps_other_copies` and `truncated_segment_of_a_tracked_store_is_unreadable` in crates/store/tests/store/inventory.rs.
The tester's script passes too. It is not in the suite, because its setup fails if the node collects before it is killed.
