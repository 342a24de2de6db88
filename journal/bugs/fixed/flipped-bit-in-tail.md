# A flipped bit in the daemon's cache gave wrong rows until the next compaction

## Who found it

The independent check of the client host, by a model.

## How it showed

It flipped a bit of a cached leaf in the fetch daemon's memory. The next update copied the row into a delta, and the store's clones read it, while `status` printed the remote's root hash.

## Cause

A [tail](../../decisions/mirror-deltas.md) is checked against a root hash only when it is compacted. Its rows came from a cache of up to 320 MiB that lived as long as the daemon, and that no checksum covered.

## Fix

The daemon starts each batch with an empty cache, so it reads the nodes and deltas again through the store's checksums. There are at most ten batches a second.

## Attempts that failed

The bug was first left open, on the argument that only a root hash for each pull could find it, which is the work that tails defer. That overlooked that the bit flips in data at rest.
A checksum for each hit of the cache was rejected without code: a cached index of a delta gains blocks as it is read, and decoded offsets would need one too.

## Cost

`fleet mirror --nodes 1 --rows 1000000 --rates 55,555 --duration 30` ran twice for each side, alternately, with the debug build on a machine at a load above 100. The daemon and the collector used:

| Commits a second | Before | After |
|---|---|---|
| 55 | 2% and 3% of a core | 3% and 3% |
| 555 | 8% and 8% | 7% and 8% |

The latencies of those runs varied tenfold on both sides and show nothing. A larger database and a longer tail were not measured.

## Limits

A bit that flips while a batch is being applied, or in the cache of the process that runs a query, still gives a wrong row. No check can follow the last use of a value, so only memory with error correction prevents that.
The next compaction or repair finds a wrong tail, and [every clone that still continues it is warned](wrong-tail-without-warning.md). A tail that is replaced by a download, or whose mirror is removed with its schema
version, may never be checked.

## Tests

`storage/flipped_bit_in_daemon_cache_gives_wrong_rows`, which fails without the fix. `wrong_delta_is_reported_and_replaced_by_the_rows_of_the_remote` covers a wrong tail of any other origin.
