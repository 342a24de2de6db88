# Bounding the peak size of a store

## Problem

In [a rollout at 833 commits a second](../checks/rollout-at-833-commits-a-second.md), nodes and stores started at about 1 GB and peaked at 3.5 to 4.1 GB, against a limit of 3.2 GB.
With 30 million rows on separate machines, nodes grew from 5.4 to 22 GB, and hosts reached 23.5 of their 24.5 GB during a collection after the load had ended.

## What the bytes were

A temporary patch made each collection log the bytes that each kind of root adds, and a script sampled every file, removed open ones included. These runs had
5 million rows on a heavily loaded machine, so their builds took longer than on an idle one.

| Part | Node, MiB | Store, MiB |
|---|---|---|
| The state after both switches | 2,180 to 2,410: three versions and the log | 1,100 for the newest version, and 900 while a clone is at version 1 |
| Older states | Up to 160 for the last checkpoint, and up to 180 for leases | 230 to 410 for the clones' leases, since each compaction replaces 135 |
| Spill files at the end of the rekey | 780 | 760 |
| Raft log | 24 to 40 | |
| Garbage at the start of a collection | Up to 1,100 | Up to 650, and 2,000 when a version is released |
| One collection's copies | Up to 1,070 | Up to 1,130. One copied 885 to remove 953 |

So a node's live data is about 2.5 GB, and the limit is 1.3 times that. No threshold of 1.5 times could meet it.

## Rules

| Cause | Rule |
|---|---|
| A collection was due at 1.5 times the live size | It is due after a sixteenth. A store under 2 GiB may still grow by up to 128 MiB |
| A node closed no removed segment until 20 s after the last copy, and started no collection meanwhile | The 20 s count from the scan of the roots. After them each segment is freed as it is copied. The next collection does not wait for them |
| A host's collector copied 5 GB while a long reader kept every original | It stops when a sixteenth of the store takes space twice |
| Every segment under 1/32 of the live size was merged, which included each bulk writer's first 64 MiB | Only tiny ones are, and those beyond 12 |
| One segment could hold most of a store, so its copy needed that much free space | A segment has at most a quarter of the store, and a collector's output a sixteenth |
| Evenly spread garbage stayed until it was 30% of each segment, even on a full disk | On a short disk the limit is 10%. The space for one segment's copy does not count as free |
| Marking probed all segments for one chunk after the other, and a node's collection took minutes at 30 million rows | It sorts 131,072 hashes by bucket, and passes through one index after the other. Its gain was not measured |
| A node's collection failed if a checkpoint held its guard for 5 s | It waits for 60 s |
| With many threads no spill file reached the 8 MiB from which it was truncated | A file is truncated whenever that frees 1 MiB |

## Measurements

These are three alternating runs of `ba6b3fe8` (old) and `4df88653` (new) on an idle virtual machine with 32 cores, with that check's command, `--stores 2` and `--kill-leader-after-build`.
All six passed their 14 checks without a failed sync. Sizes are the larger of the report's figure and a sample each second. The rules were not measured apart.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Peak of the two nodes that kept running, GB | 3.22, 3.48 | 3.54, 3.47 | 3.49, 3.77 | 3.03, 3.03 | 3.12, 3.04 | 3.08, 3.08 |
| Peak of the restarted node | 3.47 | 3.67 | 3.67 | 3.13 | **3.50** | **3.22** |
| Highest peak of a node with its removed open files | 4.89 | 5.04 | 5.14 | 3.66 | 3.85 | 3.87 |
| Peak of the store that the administrator does not use | 3.54 | 3.45 | 3.45 | 3.03 | 2.88 | 2.90 |
| The same with removed open files | 3.54 | 3.45 | 3.45 | 3.04 | 2.90 | 2.90 |
| Peak of the administrator's store | 3.46 | 3.64 | 3.50 | 3.24 | 3.14 | 3.14 |
| Collections of a node | 2 to 3 | 3 | 2 to 4 | 12 to 15 | 11 to 15 | 10 to 15 |
| Measured syncs: p50 and p99, ms | 24, 121 | 23, 129 | 23, 791 | 28, 660 | 23, 197 | 21, 232 |
| Simulated syncs: p50 and p99, ms | 7.3, 67 | 6.9, 56 | 6.9, 158 | 8.8, 139 | 6.9, 65 | 6.3, 115 |
| Writes of the whole machine during the rollout, MB a second | 228 | 221 | 215 | 229 | 230 | 232 |
| CPU time of the whole run, s | 1,906 | 1,826 | 1,751 | 1,945 | 1,879 | 1,809 |
| Time for which its processors waited for the host, s | 3 | 3 | 3 | 46 | 11 | 3 |

The medians of the writes and of the CPU time rise by 4% and 3%. The medians of both p99 figures are higher, but lie within the old ranges, so three runs cannot exclude a cost.

## Wrong guesses and attempts that failed

- I expected the lineage or the Raft log to matter, and did not expect the spill files. `du` also hid 0.9 to 1.5 GB of a node's removed files.
- A growth of an eighth gave nodes 3.1 to 3.4 GB on the loaded machine. One checkpoint writes a tenth of the live size, so two came between the collections.
- A sixteenth for stores of every size made the test's 1 GiB store copy 1.2 bytes for each byte written. With the floor of 128 MiB it copies less than one.
- The first rule for a short disk filled it in the test, twice. It began when the free space no longer held one segment's copy, and then its own outputs were too large to copy again.
- Closing only the named segments, without listing the directory, left the node's view without the copies. Reads that do not refresh the view then reported an expired root.
- Punching holes into segments was rejected on paper, because a reader's snapshot relies on the dead records.

## What remains

- The restarted node exceeds the limit in two of three runs. [Its scrub kept an old state](../bugs/fixed/scrub-keeps-old-state.md), which is the likely cause. The runs were not repeated after that fix.
- A node still holds the removed segments of the last 20 s, here up to 0.7 GB. That amount follows the rate of writes and not the size of the store.
- With ample space, evenly spread garbage can still reach 43% of the live size. Leases count as live, and a collector on a throttled disk gets no more priority when it falls behind.
