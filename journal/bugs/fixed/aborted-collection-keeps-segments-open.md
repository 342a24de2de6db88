# A collection that a lost file ended kept its removed segments open

## Who found it

A model that [tested the restoration of segments](../../checks/testing-the-restoration-of-segments.md).

## How it showed

A segment was truncated within 20 s after a collection had removed others. The node kept those open until it stopped, so their space was never freed.

## Cause

It was a regression of 163018e7. A lost file cancelled the collection through the same callback as a shutdown. A cancellation skips the delayed call of `release_views`, which is harmless only if the process ends.

## Fix

`GcOptions::is_aborted` stops the marking and the copying, but not the final release and freeing. Only the stop signal cancels those.

## Cost

None.

## Tests

`aborted_collection_releases_the_segments_that_it_has_removed` in crates/store/tests/store/inventory.rs. The tester's script passes too. It is not in the suite, because it must hit the delay of an automatic collection.
