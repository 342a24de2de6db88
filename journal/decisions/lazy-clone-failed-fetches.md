# A failed fetch of a lazy clone fails its operation

## Problem

A lazy clone reads its trees through a store that fetches absent chunks. About 73 lines of `client` and `mirror` discard errors, mostly because an
unreadable cache entry can be treated as absent. With a store that fetches, each of them could turn a lost connection into a wrong answer.

## Options

| Option | Verdict |
|---|---|
| Correct each line | The next such line would bring the bug back |
| Unwind with a panic | It would have to cross SQLite's callbacks and the thread pools |
| One failure count for each handle | One connection's miss would fail the statements of all others in `serve` |
| A store for each operation | Every tree and every node cache would belong to one operation |
| Record the failure for the thread's operation | Chosen |

## Decision

The store records each failure in a `FailureLog`, for the operation that runs on its thread. A failure on any other thread, such as a worker of a pool,
counts for all running operations. An operation checks the log before it writes the state file and before it returns. A full clone has no log.

## Tests

`operation_that_discards_a_failed_fetch_neither_writes_nor_succeeds` tests the mechanism. `lazy::differential` fails or corrupts each fetch of each
command in turn, and both models compare lazy clones with full ones. Before [traces](../../docs/internals/protocol.md#traces) were added, 200 seeds of the first and
300 seeds of each model passed. In 13 of those a version was retired, which is the [one listed difference](lazy-clone-migrations.md).
With traces, 100 seeds of the first, 150 of the command model and 200 of the token model passed.

The first version of the differential test passed and proved little. Counts of what it had exercised showed no fault in any `migrate` or `pull`, and no
conflict. It stopped at the first attempt that succeeded, and a fault in the optional chunks of a root's reply does no harm. The filter that injects
the faults now knows whether a chunk is required.

The other 969 tests of `client` were also run once with lazy clones. 128 failed, through refused commands, assumptions about shared stores, reads without
a remote, and that listed difference. A review of their messages found no wrong answer.
