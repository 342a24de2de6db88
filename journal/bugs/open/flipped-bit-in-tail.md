# A flipped bit in memory gives wrong rows until the next compaction

The independent check of the client host, by a model, flipped a bit of a cached leaf in the fetch daemon's memory. The next update copied the row into a delta,
and the store's clones read it, while `status` printed the remote's root hash.

## Why it stays

Checking each delta against the remote's root hash means rebuilding the trees on every pull, which is the work that [tails](../../decisions/mirror-deltas.md) defer.
It would not close the gap either: the same flip in a reader's cache gives a wrong answer after every check has passed. Only memory with error correction prevents it.

The next compaction or repair finds the wrong tail, and [every clone that still continues it is warned](../fixed/wrong-tail-without-warning.md). A tail that is
replaced by a download, or whose mirror is removed with its schema version, may never be checked.
`wrong_delta_is_reported_and_replaced_by_the_rows_of_the_remote` shows both the wrong read and its detection.
