# Ordinary pushes beside expensive work

**Superseded in part.** [A counted budget](merge-budget.md) replaced the estimates that decide which work leaves the pipeline.

## Problem

One thread starts every round, so whatever is slow in one round delays all pushes behind it.

All figures are from `fleet throughput --rate 1500 --connections 400 --commits 9` with the options shown: an open loop
of 20 s, timed from the schedule, with the final rows checked. The build had no LTO, and the 32 cores were shared with
builds and tests at a load average of 30 to 135. A run of 68 s without any event had a p99 of 78 ms at load 90, so that
is the noise floor. It covered the nodes' checkpoints and one garbage collection; their own share is not isolated.

## A commit of 100,000 rows

Such a commit is prepared outside the pipeline. Two things still put its cost on the pipeline:

- A late commit that was accepted meanwhile invalidated the preparation. Keeping it valid would need the set of rows
  that the late entries evaluated again, which the log does not record. **Late pushes now wait** for a preparation on
  their branch instead.
- The commits accepted during the preparation were applied to its result in one step. **The preparation now repeats**,
  each pass starting from the previous one, until it is at most 256 commits behind.

| Options, one run each | Code | Ordinary p50, p99 | Late p99 | Bulk push | Load |
|---|---|---|---|---|---|
| `--rows 1200000 --bulk-rows 100000 --late-clones 300` | Before | 634, 4,794 ms | 2,203 ms | 8.1 s | 103 |
| The same | After | 6.3, 140 ms | 1,470 ms | 1.4 s | 135 |
| `--rows 600000 --bulk-rows 100000` | After | 4.7, 53 ms | | 1.6 s | 90 |

"After" includes the changes of `push-throughput.md` and `first-push.md`. The two fixes were not measured apart.

## A burst of late commits

A late commit is merged at its own version and at each later one, and propagation runs on one thread. A round took
every waiting push, so a burst made rounds arbitrarily long. A semaphore now bounds the late commits in uncommitted
rounds. With `--rows 600000 --late-clones 3000`, 27,000 commits cross two migrations within 7 s. Load was 34 to 77.

| Bound | Ordinary p99 | Late p99 |
|---|---|---|
| None | 4,235, 4,645, 1,466 ms | 0.95, 1.1, 0.62 s |
| 64 | 91, 74, 145 ms | 18.6, 11.9, 13.9 s |
| **256** | 100, 130 ms | 1.7, 3.1 s |

A late commit on a hot row still reads every write to that row at the newer versions. Avoiding that needs a stored
summary of the row's resets and heads, which was not built.

## A switch that needs recomputation

The recomputation ran inside a round and stopped every database. It now runs on another thread while a lock holds back
the pushes to its own branch. Those still wait for one recomputation, because the switch needs a head that no longer
changes. This has a test but no measurement.
