# The automatic collector removed the segments of a restored clone

## Who found it

The independent check of the client host, by a model.

## How it showed

A write started a collection, and the user restored the clone with `cp -a` within a minute. Its rows then failed with `missing`.

## Cause

The collector waited for the next write before it removed segments, and took the restored state for that write. It then removed the restored files by name.
Segments without live records were removed with no wait at all.

## Fix

The collector [never removes a segment of the clone's own store](../../decisions/background-collection-only-adds.md). The next write does, if the state and the
files are still those that were marked.

## Cost

That decision lists it.

## Tests

`storage/collector_deletes_segments_of_restored_clone`, `write_after_a_restore_removes_nothing_that_the_last_collection_has_found_dead` and
`deferred_segments_stay_until_a_later_call_removes_them`.
