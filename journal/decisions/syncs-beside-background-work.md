# Syncs beside builds, checkpoints and collections

## Problem

On [separate machines with capped disks](../checks/ten-times-the-fleet-on-separate-machines.md), syncs waited up to 2 s for the remote while the nodes built a rekey. On one machine, the switch
came 20 to 30 s after the nodes' builds, so the stores' builds ran through more of the load.

The samples of those machines showed two things. Nearly every wait of more than 0.5 s fell into the one second in 20 that has four times the load. And the nodes wrote exactly 131 MB a second, their cap, for
seconds on end, although [the rate control](bulk-pacing.md#a-throttled-disk) should have kept them at 80% of it. The limit is a sync of the Raft log of 0.5 ms, which it is while the quota lasts.

## Method

`benchmarks/capped_disk.c` gives one machine a disk of 125 MiB and 3,000 requests a second, granted every 100 ms. `disk_interference.py` measures the same 64 to 80 ms on it beside an unlimited writer as on the real ones.
One node and one store each had such a disk, and shared 8 cores with 5,000 simulated clones at 555 commits a second, through a rollout of 70 s. A temporary patch logged each `fdatasync` of more than 30 ms, each window of the rate control and each pass of a store.

The measure is the total time of those slow syncs of the Raft log. The p99 of syncs is no measure there, because the bursts saturate the 8 cores: it was 132 to 1,901 ms before and 665 to 965 ms afterwards. Every run passed the checks that it exercised.

## What a push waited for

| Cause | Evidence | Remedy |
|---|---|---|
| A checkpoint wrote about 100 MB at once | Every sync of the log took 50 to 100 ms for its duration, also without a build | It is spread at 40 MB a second over up to half of its interval (`af015fef`) |
| A build wrote the same trees when it saved its input or result | The same stalls at the start and the end of a build | The same writer, at the rate of the build until the first report (`bac5eb7a`) |
| Each collection wrote the trees in memory to list its roots | Bursts of 9 to 46 MB. The second after a collection's start had 10 to 23% of the slow time | It [writes nothing now](../../crates/server/src/collector.rs), for another reason (`5e13d8db`) |
| Those bursts, and waits for a processor, counted as saturation | The limit fell to its floor, or was suspended for 30 s | [Below](#the-rate-control) |

So the more frequent collections did cost something on a capped disk, but checkpoints and builds cost more. I did not repeat the run in which the p99 went from 129 to 232 ms.
The file system of these runs has no journal. The slow syncs that I traced needed no other explanation, such as a lock of the store or an evicted page.

| Code, each row with those above it | Slow syncs of the log, 4 million rows | Their time, s | The node's rekey, s |
|---|---|---|---|
| Before | 52 | 3.7 | 48 |
| A window is charged once; checkpoints and root scans share the adaptive limit | 47 | 2.6 | 23 |
| The control remembers the capacity | 20 | 1.0 | 25 |
| Instead of that, a fixed rate for checkpoints | 27 | 1.5 | 25 |
| Both | 19 | 1.2 | 28 |

Those are single runs on one seed, and an uninstrumented run before took 27 s for the rekey. These pairs used new seeds. The first two have `ecfa56c3`, and the third has `bac5eb7a`.

| Rows | Slow syncs, before and after | Their time, s | Pushes refused as busy | The node's rekey, s | Its peak disk use, MB |
|---|---|---|---|---|---|
| 4 million | 44, 21 | 3.1, 1.1 | 80, 0 | 42, 27 | 2,123 (still building), 2,305 |
| 3 million | 33, 8 | 2.2, 0.4 | 1,058, 0 | 26, 21 | 1,915, 1,834 |
| 3 million | 42, 9 | 2.6, 0.4 | 0, 0 | 19, 16 | 1,924, 1,706 |

## The checkpoint's rate

| Option | Outcome |
|---|---|
| Run its threads at low priority | Not built. Their reads would be paced too, under the lock of the open segment |
| Keep the pages dirty, and write them before the sync | Not built. Any other sync of that segment would send them all at once |
| The adaptive limit alone | It gained little. A checkpoint of 0.6 s ends before the control has learned anything |
| **A fixed low rate until a deadline, then the adaptive limit with that rate as its minimum** | Kept. It needs no knowledge of the disk. A checkpoint above twice `checkpoint_mib` is not paced, which bounds the memory |

A paced write polls `cachestat` until its pages are on the disk. A wait in `sync_file_range` would take the report of a failed write from the next `fdatasync`. Before Linux 6.5 there is no `cachestat`, and these writes are not paced.

The cost is that a checkpoint takes 1.2 to 3.4 s instead of 0.6 to 1.1 s, and keeps its memory and its write guard that much longer. Spreading a build's saves in the same way made a node's rekey on an idle disk take 9 to 11 s instead of 4 to 6 s. It takes 5 to 6 s now.

## The late switch

The switch waited for the stores. Their trace showed 8 s of reads without any write, at a limit that rose from 25 to 387 MB a second, for 150 MB of spill files.
All threads of a merge miss the same window together. Each reserved its transfer and slept before one of them started the read, so 16 threads paid 16 times. A thread now pays after its read has started (`5483d024`).

By itself, on 8 cores, that lowered the reads charged to a store from 1,420 to 1,640 MB to 390 to 560 MB, and its rekey from 19 to 33 s to 17 to 26 s. With 16 threads they had been 2,500 to 2,970 MB.
I had expected the catch-up to be the cause. Its passes took about 2 s, and 10 s for one store in a burst.

## The rate control

| Change | Reason |
|---|---|
| It remembers the highest rate, returns to 80% of that by doubling, and counts every probe that gains nothing (`da466aba`) | A build's demand is uneven, so no two saturated windows had the same rate, and it probed every second. Two low windows in a row instead held the floor for a minute |
| A thread's wait for a processor is no stall (`ecfa56c3`) | In a burst of syncs, threads of low priority wait 10 ms and more. Its gain was not measured apart |
| A suspension keeps the limit if that has ended the stalls in 16 windows (`97fcf1a0`) | On the separate machines, with the changes before it, a probe's syncs still took about 55 ms for periods of 30 s, on all three nodes |

The last change is measured only in a simulation of 200 s, with ten seeds and a writer of 500 MB a second. Pauses are random with a mean of 20 ms. Cells are MB a second, and in parentheses the percentage of time in which a sync would wait for the quota.

| Control | Quota of 125 | With 10% pauses | With 30% from 40 s on | No quota, 10% | 30% | 50% |
|---|---|---|---|---|---|---|
| Before | 104 (0.4) | 105 (21) | 99 (25) | 387 | 267 | 194 |
| It remembers the capacity | 105 (0.4) | 98 (7) | 98 (23) | 372 | 292 | 186 |
| The limit stays after any 8 windows without stalls | 105 (0.4) | 95 (0.6) | 76 (0.4) | 299 | 166 | 76 |
| **After 16 with 60% of the capacity** | 105 (0.4) | 95 (0.6) | 77 (1.2) | 313 | 276 | 167 |

So a fast disk on a machine that is often paused loses up to a fifth of a build's throughput. With 50% pauses the worst seed fell from 187 to 64 MB a second.

## Results

These are alternating runs of `fleet --rows 1200000 --clones 136 --duration 100 --rate 90000`, on an idle virtual machine with 32 cores, built without link-time optimization. All passed their checks without a failed sync.
The first pair has seeds 401 to 403 and `--timing`, and differs only in the first four commits above. The second ran on another machine with seeds 911 to 913, and includes other work.

| | `1e467d6d` | `ecfa56c3` | `7ea545e6` | `bac5eb7a` |
|---|---|---|---|---|
| Sync p50, ms | 22, 20, 20 | 21, 20, 20 | 22, 23, 20 | 19, 20, 21 |
| **Sync p99, ms** | 210, 146, 80 | 96, 69, 102 | 736, 3,027, 316 | **126, 145, 141** |
| From the request of the rekey to its switch, s | 38, 28, 25 | 11, 11, 11 | 43, 45, 30 | 13, 12, 20 |
| From the nodes' last build to the switch, s | 32, 24, 20 | 0.1, 0.1, 0.0 | | 8, 6, 14 |
| Highest peak of a node, MB | 894, 834, 795 | 908, 886, 861 | | 856, 809, 865 |
| Highest peak of a store, MB | 1,021, 1,167, 951 | 889, 886, 853 | | 1,240, 861, 1,231 |

I did not find out why one store in two of the last runs, and in one of the first, peaked a third higher. On the separate machines, the p99 of each 30 s of the build fell from 0.4 to 1.8 s to 0.12 to 0.65 s, with the first four commits and other work.

## What stands in the way

- **Eight builds on one disk.** In the runs of `ecfa56c3`, 33 of the 34 scheduled syncs above 100 ms fell into the 20 s around the builds. The slowest 2% of that time spent 45 to 64 ms in their own disk syncs, 29 to 63 ms at the mirror's lock and 33 to 44 ms
  on the remote. Each process limits only its own bytes in flight. The p99 of the second pair is within 4% of the goal of 150 ms.
- **Finding the quota costs stalls.** The first window of a build and each probe delay the log by 30 to 65 ms for a few periods. That is most of the slow time that is left.
- **The Raft log's spare segment** is 8 MiB in one sync, which exceeds the headroom during a build. It is not paced.
- **The stores finish last** on separate machines, where the switch still came 56 s after the last node's build. I did not profile them there.
