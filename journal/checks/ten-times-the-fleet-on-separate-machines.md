# Ten times the fleet on separate machines

## Question

Does a rollout converge and pass all checks with 34,000 clones, 2 million syncs an hour, 30 million rows, capped disks and a killed leader? Does any host exceed half of its 16 GiB of memory, or fill its disk?

One machine cannot answer that. It has no cap on disk requests, its page cache holds every store, and its nodes share their cores with the load.
The smallest cluster that can has three nodes, six hosts, and four machines that simulate the other 33,796 clones on 994 stores.

## Method

The nodes have 8 cores and 32 GiB, and the others 4 cores and 16 GiB. All are virtual machines with about 24.5 GB of free disk, and those of nodes and hosts are capped at 3,000 requests and 125 MiB a second.
Traffic passes through tunnels that use the machines' cores, and processor speeds differ by up to a factor of two. The settings are the defaults, with TLS. The leader is killed at 520 s and restarted 5 s later.
`benchmarks/monitor.py` samples each machine, and `benchmarks/time_table.py` makes the tables, whose columns [an earlier page](where-the-time-goes.md#method) defines.

```text
--rows 30000000 --clones 204 --rate 30000 --simulated-clones 33796 --background-rate 1970000 --simulators 4
--duration 600 --steady 280 --build-time 300
```

## First run (4907d681)

**It converged without a forced switch, and all 14 checks passed,** for 333,789 commits at 2.0 million an hour. No host used more than 2.7 GB of memory outside the page cache. No disk filled, but one host came within about 1 GB.
Ten of 3,964 scheduled syncs failed as `unavailable`. The hypervisor took 29% of the busiest node's time. I measured no echo in this run; the least round trip was 4 ms.

| Requests of the 204 real clones | Count | p50 | p99 | Maximum |
|---|---|---|---|---|
| **All syncs** | 3,964 | **64 ms** | **44 s** | Failed |
| Without a conflict or an own upgrade | 3,434 | 61 ms | 3.6 s | Failed |
| During the clone's own upgrade | 168 | 18 s | 61 s | 66 s |
| Upgrade until acknowledged | 353 | 0.47 s | 112 s | 136 s |

| Phase, in seconds from the start | Half of the machines | Last |
|---|---|---|
| A node has built the rekey, from 123 | 295 | 304 |
| The switch to the rekey, which waited for the stores | 332 | |
| The switch to the backfill, from 440 | 456 | |
| All clones of a host have synced at version 3, after their random delays | 566 | 604 |
| A host has verified its rows | 710 | 806 |

| Seconds | Phase | Sync p50 of each 30 s | p99 | Median host: computing, waiting for the disk, idle | Busiest node: computing, stolen |
|---|---|---|---|---|---|
| 0 to 120 | Steady | 46 to 56 ms | 0.5 to 2.6 s | 8 to 12%, 2 to 4%, 77 to 86% | 34 to 41%, 29 to 53% |
| 120 to 330 | All machines build the rekey | 42 to 147 ms | 0.3 to 2.0 s | 27 to 36%, 4 to 15%, 41 to 55% | 42 to 49%, 25 to 41% |
| 330 to 420 | Refusals, and late commits through the rekey | 31 to 47 ms | 81 to 217 ms | 9 to 11%, 1%, 84 to 90% | 21 to 47%, 18 to 34% |
| 420 to 570 | Late commits beside and through the backfill | 50 ms to 4.9 s | 5.6 to 61 s | 18 to 32%, 1 to 21%, 46 to 78% | 46 to 69%, 11 to 36% |
| 570 to 600 | The queue has drained | 32 ms | 0.5 s | 26%, 3%, 67% | 42%, 28% |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other |
|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 94 | 1.3 | 6.5 | 16 | 54 | 3.9 | 5.2 | 6.8 |
| Next 9% | 6,957 | 5,731 | 6.2 | 20 | 1,144 | 6.0 | 36 | 12 |
| Slowest 1% | 47,226 | 44,121 | 5.0 | 18 | 3,074 | 1.9 | 4.8 | 2.1 |

| Peaks | Disk at the start | Peak disk | Peak memory |
|---|---|---|---|
| Nodes | 5.4 GB | 20 to 22 GB | 3.7 to 6.2 GB |
| Hosts | 5.4 GB | 18 to 23.5 GB | 1.9 to 2.6 GB |

**Why the last ones were last.** All 40 of the slowest syncs were due during their own clone's upgrade, whose late commits waited in the leader's [one queue](../decisions/late-waves.md).
From the staging of the backfill on, a pass of a preparation took 100 to 235 ms instead of 5 to 18 ms, and the queue accepted about 100 pushes a second. It reached its bound of 4,096 pushes at 472 s, and the leader
answered the others with `Busy`. It drained by 569 s, under the unchanged load. Rounds took 3 to 7 ms meanwhile, and almost no push needed the disk.

Of the syncs that failed, with those that deliver an upgrade's commits, 23 were refused as overloaded for 10 s. The other 36 showed [a bug in the retries](../bugs/fixed/queued-sync-fails-at-failover.md).
The hosts' highest peaks of disk use came after the load had ended, during a collection.

## Second run (7431b6bc)

**Question.** The collector now starts earlier and frees segments while it copies, which was measured on an uncapped disk at 5 million rows. Does that bound the peaks on capped disks, where a collection takes minutes, and what does it cost the syncs?

**It converged without a forced switch, all 14 checks passed, and no sync failed.** Hosts peaked at 18 GB of disk and 1.9 GB of memory. These were other machines, and better ones: the hypervisor took 15% of the busiest node's time.
Two echoes took 6.9 ms at the median and 51 ms at p99, so with the process and two disk syncs **the limit is 11 ms at the median and 55 ms at p99**.

| Requests of the 204 real clones | Count | p50 | p99 | Maximum | Times the limit: p50, p99 |
|---|---|---|---|---|---|
| **All syncs** | 4,238 | **42 ms** | **1.4 s** | 17 s | 3.8, 26 |
| Without a conflict or an own upgrade | 3,801 | 41 ms | 0.98 s | 2.2 s | |
| During the clone's own upgrade | 35 | 2.4 s | 17 s | 17 s | |
| Upgrade until acknowledged | 373 | 0.31 s | 23 s | 64 s | |

| Phase, in seconds from the start | Half of the machines | Last |
|---|---|---|
| A node has built the rekey, from 116 | 264 | 296 |
| The switch to the rekey, which waited for the stores | 362 | |
| The switch to the backfill, from 440 | 460 | |
| All clones of a host have synced at version 3, after their random delays | 565 | 568 |
| A host has verified its rows | 695 | 709 |

| Seconds | Phase | Sync p50 of each 30 s | p99 | Median host: computing, waiting for the disk, idle | Busiest node: computing, stolen |
|---|---|---|---|---|---|
| 0 to 120 | Steady | 24 to 30 ms | 0.14 to 0.6 s | 8 to 15%, 2 to 3%, 83 to 89% | 40 to 48%, 10 to 11% |
| 120 to 360 | All machines build the rekey | 31 to 118 ms | 0.4 to 1.8 s | 28 to 47%, 2 to 16%, 46 to 61% | 43 to 53%, 2 to 48% |
| 360 to 420 | Late commits through the rekey | 40 to 85 ms | 0.6 to 0.9 s | 9 to 18%, 1 to 3%, 76 to 88% | 28 to 30%, 43 to 52% |
| 420 to 510 | Late commits beside and through the backfill | 37 to 73 ms | 2.4 to 11 s | 17 to 34%, 2 to 12%, 52 to 81% | 44 to 62%, 4 to 22% |
| 510 to 600 | The killed leader, and the last upgrades | 27 to 44 ms | 0.13 to 0.7 s | 17 to 24%, 3 to 4%, 70 to 78% | 40 to 53%, 6 to 17% |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other |
|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 54 | 0.5 | 5.5 | 12 | 27 | 3.2 | 2.6 | 3.1 |
| Next 9% | 505 | 40 | 6.4 | 22 | 361 | 11 | 52 | 12 |
| Slowest 1% | 4,185 | 3,543 | 5.5 | 16 | 557 | 19 | 38 | 6.6 |

| Peaks | Disk at the start | Peak disk, first run | Peak disk, this run | Peak memory |
|---|---|---|---|---|
| Nodes | 5.4 GB | 20 to 22 GB | 15.5 to 16.5 GB | 3.4 to 4.1 GB |
| Hosts | 5.4 GB | 18 to 23.5 GB | 15.9 to 18.0 GB | 1.4 to 1.9 GB |

**Why the last ones were last.** Of the 43 slowest syncs, 23 waited for their own clone's upgrade, around the switch to the backfill. The leader's queue held under 500 pushes at each sample then, so most of that wait was on the hosts, which I did not profile.
Another 14 waited longest for the remote, for about 1.7 s, while the nodes built the rekey on their capped disks.

**The lower p99 is not a gain of the code.** The first run's switch came 28 s before the clones' scheduled upgrades, so its wave had about 15,000 more late commits, and its leader was slower.
The queue of late pushes is unchanged, and its passes still took up to 121 ms. It has no margin at this rate.

## Sixty million rows

**Question.** A rollout peaks at about three times the store, which is 33 GB at 60 million rows, so it should not fit on these disks. Does it then stop with a clear error, while the syncs continue and no disk fills?

One run at 86ec45c4, with the same options but for the rows. **The disks stop it, and the nodes did not stop cleanly.** I ended it at 600 s, so its history was not checked.

| Machine | Disk at the start | What happened |
|---|---|---|
| Nodes | 10.8 GB | Their builds began at 211 s and met the reserve at 378 to 396 s, with 21 GB in the store and 3 GB of spill files. They [kept that result](../bugs/fixed/unfinished-build-fills-node-disks.md), and two disks were full by 465 s. No sync succeeded after 509 s |
| Five hosts | 10.8 GB | Their builds met the reserve too. They discarded the result, fell to about 13 GB, and failed no sync for lack of space |
| The administrator's host | 10.8 GB | Its own rekey fitted with 1.5 GB to spare. The fleet's commits used that up, and its syncs failed with `disk_full` from 345 s on |

So the run needs disks of about 35 GB, and these had 24.5. Memory was no obstacle in my samples, with at most 3.7 GB on a node and 1.2 GB on a host.

One follower was slow during the import, and held 17.8 GB for 10.9 GB of data until its next collection. By reading, it [copied the import twice](../bugs/open/follower-copies-bulk-commit-twice.md).

### With the fix (96bca3fa)

**Question.** Do the nodes now discard that build, and serve the fleet until the load ends?

**They do.** In one run, the nodes met the larger reserve at 354 to 384 s with 1.4 to 1.7 GiB free, and were back at 13 to 14.5 GB within about 80 s. All 4,057 syncs of the five ordinary hosts succeeded, also through the kill of the leader.
The killed node began the build again after its restart. The administrator's host gave no output at the end, as a machine with a full disk does; nothing was changed for it. The rollout cannot finish, so the history was not checked.

## With the first speed changes

**Question.** The queue of late pushes, the pacing of checkpoints and the clone's upgrade were each changed and timed on one machine. What is the tail now on capped disks and slow processors, and what causes it?

One run with 30 million rows, of a build without link-time optimization that joined the changes which existed then: about e571cf91. **All 14 checks passed, and no sync failed.** The limit was 10 ms at the median and 32 ms at p99.

| Requests of the 204 real clones | Count | p50 | p99 | Maximum |
|---|---|---|---|---|
| **All syncs** | 4,211 | **34 ms** | **364 ms** | 0.94 s |
| Upgrade until acknowledged | 408 | 109 ms | 1.6 s | 5.5 s |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other | Requests |
|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 39 | 0.5 | 6.5 | 11 | 15 | 2.2 | 0.0 | 2.8 | 1.0 |
| Next 9% | 149 | 4.7 | 9.6 | 23 | 77 | 9.8 | 4.5 | 21 | 1.2 |
| Slowest 1% | 495 | 69 | 9.8 | 24 | 304 | 10 | 39 | 40 | 2.1 |

Of the 43 slowest syncs, 34 waited longest for the remote, mostly in the workload's bursts of four times the rate, and they made two requests on average. That led to [the changes for bursts](../decisions/bursts-on-the-leader.md).
A probe that synced 4 KiB every 50 ms on each node showed blocks of 30 s with a saturated disk, which led to [a fix of the rate control](../decisions/syncs-beside-background-work.md).
The switch to the backfill took 100 s instead of 20, so the preparation for [clones that skip a version](../decisions/skipping-a-version.md) got its own thread.

## With all speed changes

**Question.** Do the changes to the leader's bursts, the rate control and the requests of a sync lower that tail, and does the switch to the backfill come on time again?

One run at 7b4b76bf. **All 14 checks passed, for 333,787 commits, and no sync failed.** Two echoes took 6.3 ms at the median and 38 ms at p99, so **the limit is 10 ms at the median and 42 ms at p99**.
The hypervisor took 10% of the busiest node's time, against 15% in the second run. The run on 100 hosts used other virtual machines of the same pool meanwhile.

| Requests of the 204 real clones | Count | p50 | p99 | Maximum | Times the limit: p50, p99 | Second run: p50, p99 |
|---|---|---|---|---|---|---|
| **All syncs** | 4,086 | **29 ms** | **195 ms** | 744 ms | 2.8, 4.6 | 42 ms, 1.4 s |
| Without a conflict or an own upgrade | 3,689 | 29 ms | 193 ms | 744 ms | | 41 ms, 0.98 s |
| During the clone's own upgrade | 3 | 214 ms | | 320 ms | | 2.4 s, 17 s |
| Upgrade until acknowledged | 408 | 125 ms | 1.4 s | 8.0 s | | 0.31 s, 23 s |

| Phase, in seconds from the start | Half of the machines | Last |
|---|---|---|
| A node has built the rekey, from 117 | 252 | 258 |
| The switch to the rekey | 324 | |
| A node has built the backfill, from 440 | 445 | 451 |
| The switch to the backfill | 510 | |
| All clones of a host have synced at version 3, after their random delays | 563 | 567 |
| A host has verified its rows | 689 | 712 |

| Seconds | Phase | Sync p50 of each 30 s | p99 | Median host: computing, waiting for the disk, idle | Busiest node: computing, stolen |
|---|---|---|---|---|---|
| 0 to 120 | Steady | 25 to 26 ms | 94 to 140 ms | 9 to 19%, 2 to 3%, 78 to 89% | 37 to 40%, 10 to 17% |
| 120 to 330 | All machines build the rekey | 27 to 32 ms | 95 to 266 ms | 32 to 48%, 3 to 10%, 46 to 61% | 39 to 54%, 7 to 16% |
| 360 to 420 | Late commits through the rekey | 27 to 32 ms | 75 to 94 ms | 6 to 15%, 0 to 1%, 83 to 93% | 31 to 41%, 16 to 19% |
| 420 to 510 | Late commits beside the build of the backfill | 37 to 68 ms | 214 to 260 ms | 26 to 52%, 3 to 14%, 32 to 71% | 48 to 64%, 5 to 15% |
| 510 to 600 | The killed leader, and the last upgrades | 23 to 26 ms | 86 to 224 ms | 19 to 24%, 1 to 2%, 73 to 77% | 39 to 48%, 5 to 6% |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other | Requests | Disk syncs |
|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 31 | 0.3 | 5.3 | 11 | 12 | 1.1 | 0.0 | 1.7 | 1.0 | 1.7 |
| Next 9% | 110 | 2.8 | 6.8 | 26 | 49 | 4.7 | 0.0 | 21 | 1.0 | 2.1 |
| Slowest 1% | 265 | 63 | 9.6 | 30 | 72 | 21 | 1.2 | 68 | 1.1 | 2.1 |

Nodes peaked at 16.3 GB of disk and 4.3 GB of memory, and hosts at 18.1 and 1.7 GB. The probe's disk syncs above 20 ms added up to 1.7, 13.4 and 2.4 s on the three nodes, against 19.7, 9.4 and 12.0 s in the previous run.

**Why the last ones were last.** No cause dominates any longer. Of the 41 slowest syncs, 13 waited longest for the remote, 13 for other threads or disk reads on their host, 11 for their clone's previous command, 3 for their disk sync, and one computed.

**This run is easier than the first two in one way.** The switch to the backfill took 70 s instead of 20, and came after every clone had upgraded to the rekey. So no real clone skipped a version, and the wave of late commits through two migrations,
which overloaded the first run, did not occur. The gain for those cases is shown only on one machine.

### What stands in the way

| Measure | Now | Goal | Obstacle |
|---|---|---|---|
| Sync p50 | 29 ms | Limit 10 ms | The daemon lags about 80 commits, and a sync [applies them itself](../decisions/private-extensions.md): 11 ms of computing, and a second disk sync |
| Sync p99 | 195 ms | 84 ms, twice the limit | The steady p99 is already 94 to 140 ms, from bursts on the leader. The host's share of the slowest 1% is 130 ms, of which 68 ms are waits that nobody has explained |
| Upgrade until acknowledged, p99 | 1.4 s | 1 s | Seven deliveries took 1.1 to 1.3 s at 445 to 448 s, when the nodes built the backfill and a pass of [the serial queue](../decisions/late-waves.md) took 45 ms. Two runs of `migrate` took 2.1 and 7.9 s, and were not profiled |
| The switch after the nodes' last build | 66 and 58 s | 15 s | It waits for the stores, whose builds have the lowest priority. That wait was not profiled, and for the backfill it was 13 s before these changes |
