# Large pulls and first clones

**Superseded in part.** A pull now appends [deltas](mirror-deltas.md), and the tree edits below happen in a compaction.

## Problem

At 20 million rows, on 16 cores of a loaded machine, a pull of 3,400 commits took 690 ms, and one of 100 entries 54 ms.
The first two options below and the allocator's threshold together brought these to about 240 and 32 ms. The causes
below are those that the commits state; the measurements behind them were lost.

## Options

| Option | Cause | Change |
|---|---|---|
| Reserved ranges (10f3cb2) | Threads waited for the segment's lock while one allocated page cache and made two system calls for each index slot | A put of 128 KiB or more reserves a range and writes it without the lock. A mapped index is updated in place. Chunks that are mostly hashes are not compressed |
| Write-through (aad2d96) | Holding all old and new nodes cost more in page faults and frees than the edits | Nodes are written as they are finished, and replaced ones are not cached. Tree edits share one thread pool, used from 64 changed rows on |
| Stored form (e8a0a0b) | The node decompressed and compressed each chunk of a clone, and the client compressed it again | Chunks are sent as stored, on 16 connections instead of 8 |

e8a0a0b also switches to mimalloc after 10,000 allocations instead of 100,000, reserves a range only after another
unsynced put, and writes the index through the mapping only after 2,048 writes since the last sync.

## Result

Each commit against its parent, in three alternating runs on an otherwise idle 32-core virtual machine, with 6 million
rows, over loopback: `fleet operations --nodes 1 --skip-upgrade --stale-commits 0 --backlog 1500`. Each comparison had a
fresh machine, so compare within one only: the same build pulled in 192 ms on one and 179 ms on another. 10f3cb2 was
measured as its child 1a83f5a, which changes only `fleet`; that `fleet` drove both builds through `--binary`.

A pull of 1,500 commits, three times in each run, in ms:

| Option | | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|---|
| Reserved ranges | Before | 214, 267, 256 | 231, 227, 243 | 220, 183, 222 | 227 |
| | After | 196, 206, 166 | 210, 192, 206 | 189, 182, 181 | 192 |
| Write-through | Before | 179, 185, 164 | 179, 170, 187 | 178, 184, 163 | 179 |
| | After | 123, 116, 117 | 131, 117, 117 | 120, 122, 113 | 117 |
| Stored form | Before | 121, 115, 181 | 125, 115, 107 | 104, 111, 121 | 115 |
| | After | 118, 121, 121 | 108, 108, 98 | 110, 122, 99 | 110 |

The first clone of a store, and short commands (300 samples a run). Each cell lists the runs in order.

| Option | | Private store, s | Shared store, s | MB received | `sql --commit`, median ms | `sync`, median ms | `sync`, maximum ms |
|---|---|---|---|---|---|---|---|
| Reserved ranges | Before | 2.47, 2.50, 2.61 | 2.40, 2.48, 2.43 | 955 | 8.0, 8.3, 8.5 | 9.2, 9.8, 10.0 | 17.0, 20.3, 22.2 |
| | After | 2.62, 2.58, 2.50 | 2.54, 2.43, 2.45 | 955 | 7.6, 8.7, 7.1 | 9.1, 10.3, 8.5 | 18.5, 18.1, 17.5 |
| Write-through | Before | 2.43, 2.44, 2.49 | 2.30, 2.30, 2.42 | 955 | 7.1, 7.2, 7.5 | 8.5, 8.6, 8.8 | 12.4, 14.8, 15.0 |
| | After | 2.53, 2.50, 2.51 | 2.36, 2.36, 2.39 | 955 | 6.5, 6.3, 7.2 | 7.6, 7.8, 8.6 | 19.0, 17.3, 15.7 |
| Stored form | Before | 2.51, 2.58, 2.54 | 2.22, 2.39, 2.31 | 955 | 6.3, 7.9, 7.2 | 7.2, 8.7, 8.0 | 10.6, 17.8, 21.5 |
| | After | 1.57, 1.65, 1.61 | 1.31, 1.38, 1.35 | 1,064 | 6.9, 7.4, 7.2 | 7.8, 8.2, 7.9 | 38.0, 28.3, 26.2 |

## Choice

All three are kept.

- Reserved ranges shorten the pull by 15%. Single pulls overlap, but the medians of the runs do not.
- Write-through shortens it by 35%, with no overlap. First clones were about 3% slower, and the slowest `sync` of each
  run was slower.
- The stored form shortens a first clone by about 40%, and **sends 11% more bytes**, so a clone that is limited by the
  network would be slower. The slowest `sync` of each run was slower too; the cause was not investigated.
- **The allocator's lower threshold shows no gain**: its commit changed the pull by less than the spread. The median of
  `sql --commit` did not change.

Not measured: the parts of each commit by themselves, each commit at 3,400 commits or 20 million rows, pulls near the
thread pool's threshold, peak memory, fewer cores, and a real network.

## A clone that is a week stale

At 6 million rows and 340,000 commits the pull took 9.8 s, and I took that for the cost of the copy by tree difference. It was a
replay: the node looked at the commit count only beyond 500 entries, and these commits were in a few large ones. Single runs on
tmpfs, on a loaded machine:

| Change | Time | Received |
|---|---|---|
| None | 9.3 s | 102 MB |
| The node always compares the commit count | 6.2 s, of which 1.5 s copy trees | 950 MB |
| A download brings its last 256 entries only up to 10,000 commits | 4.2 s | 865 MB |

At 60 million rows and 3.4 million commits it then took 22 s for 8.6 GB, about as long as a first clone.
