# Where the time of a sync goes

## Question

What does the default sync cost in the whole host fleet, and what makes its slowest 1% slow? One machine cannot answer that: 100 stores of
60 million rows need 2 TB during a rollout, and their 100 rekeys would share one disk and 32 cores (`full-size-runs.md`).

## Method

Each run has three nodes with 8 cores and 100 hosts with 4 cores and 16 GiB, all separate virtual machines (AMD EPYC) with 24 GB of free disk. It uses TLS and default
settings: `fleet host --rows 60000000 --clones 3400 --stores 100 --duration 560 --timing`, at 20,000 syncs an hour. `benchmarks/monitor.py` samples every machine, and
`benchmarks/time_table.py` makes the tables. The traffic passes through tunnels that use the machines' cores, processor speeds differ by up to a factor of two, and
the kernel evicts idle pages from its cache.

The parts of a sync come from `--timing`. *Late start* is the time from when it was due until its clone was free. *Process* is what lies outside the command's
timer: starting, forwarding and exiting. *Other* is what its main thread spends on disk reads and on waiting for other threads.

**The limit.** A sync needs a process (P), a round trip to the leader and one to a follower (R), the follower's log sync and the host's (F). An echo between the same machines,
once a second during the run, took 3.0 ms at the median, 7.7 ms at p90 and 17.7 ms at p99. Two independent draws from it add up to 7.0 ms at the median and **26 ms at p99**.
With P = 2.1 ms and F = 1 ms from `rooflines.md`, the limit is about **11 ms at the median and 30 ms at p99**. So these machines cannot show a p99 of 25 ms. The echo includes
the wake-up of two idle virtual processors, which busy machines partly avoid, and the hypervisor took 3% of the median host's time and 9% of a node's.

## Before the speed work (12475e4d)

One run. The copy of the store that one host started from lacked a segment, through a fault of my distribution script. Its 34 clones failed every `migrate` with the
typed error `missing`, so the run never reached its final barrier, and **its history was not checked**. The latencies are from the 560 seconds before that barrier.

| Requests | Count | Typical (p50) | p90 | Slowest 1% (p99) | Limit: p50, p99 |
|---|---|---|---|---|---|
| **All syncs** | 2,344 | **83 ms** | 213 ms | **25,358 ms** | 11, 30 ms |
| Without a conflict | 2,065 | 76 ms | 182 ms | 492 ms | The same |
| With a conflict | 215 | 131 ms | 258 ms | 435 ms | The same |
| During the clone's own upgrade | 64 | 21 s | 51 s | 122 s | The same, if the version is built ahead |
| A `migrate` that changes the version | 5,511 | 5.4 s | 94 s | 164 s | P + F |

Another 776 syncs were refused for their version.

| Phase, in seconds from the start | Half of the hosts | 90% | Last | Long tail |
|---|---|---|---|---|
| The three nodes have built the rekey, from 140 | 217 | | 227 | 10 |
| A host's first clone has synced after the switch at 227 | 317 | 356 | 440 | 84 |
| All its clones have synced at version 3, after random delays of up to 224 s | 497 | 503 | 504 | 1 |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other | Remote waits | Disk syncs |
|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 86.9 | 0.3 | 8.1 | 15.7 | 21.4 | 9.2 | 0.2 | 32.0 | 2.2 | 3.3 |
| Next 9% | 2,495 | 2,175 | 15.0 | 20.8 | 36.4 | 101.1 | 1.6 | 144.5 | 2.5 | 3.5 |
| Slowest 1% | 47,676 | 47,598 | 12.1 | 8.9 | 32.1 | 11.8 | 5.8 | 6.8 | 2.1 | 2.9 |
| Conflicts, fastest 90% | 131.1 | 0.3 | 8.6 | 34.4 | 38.7 | 12.4 | 0.0 | 36.7 | 4.0 | 6.0 |

| Machines, % of the cores' time | Computing | Waiting for the disk | Stolen | Idle | Disk busy | Read; written, MB/s | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Median host, before the rollout (56 to 84 s) | 2 | 0 | 2 | 96 | 0 | 0.1; 0.5 | under 0.1 |
| Median host, in its rekey (252 to 280 s) | 79 | 9 | 2 | 8 | 41 | 185; 243 | under 0.1 |
| Busiest node, in its rekey (168 to 196 s) | 51 | 19 | 10 | 44 | 58 | 243; 343 | 0.6 |
| Busiest node, before the rollout | 3 | 0 | 9 | 96 | 3 | 0.3; 0.7 | 0.4 |

Each column is the median or the maximum by itself, so a line need not add up to 100.

**Why the last ones were last.** All 24 of the slowest syncs waited for their own clone's rekey. It took 86 s on the median host, 123 s at 90% and 201 s on the last.
Every host did the same work, 18 GB read and 22 GB written. The five slowest had 317 to 688 s of processor time stolen by the hypervisor, against 52 to 221 s on three median ones, so
they were slower machines.

**What follows.** The machines are idle, and a sync mostly waits, so the remedy is in the coordination:

1. Build the version before the switch, which takes the rekey out of the sync.
2. Keep a connection and a current mirror in a daemon. Applying 100 commits is most of *Computing* and *Other*, and the handshakes are half of *Remote*.
3. Remove serial steps: the two further requests and three further disk syncs of a conflict, and two of the three disk syncs of a plain sync.

**Wrong guesses.** I expected the disk sync to cost 1 ms, and it cost 3 ms. I expected the network to be a constant of 3 ms, and its own tail is above the target.
The nodes also spent up to three minutes in collections that freed under 1%, after the import and after the switch.

## With the daemon, prepared upgrades and the leader's resolutions (2ea629d8)

One run, with `--duration 620 --steady 60 --build-time 150`, so that the rollout again lasts 560 s. All 13 checks of the history passed. These were other machines, and worse ones:
the hypervisor took 38% of one node's time, and two echoes took 13.5 ms at the median and 51 ms at p99. **The limit is therefore 18 ms at the median and 55 ms at p99.**

| Requests | Count | Typical (p50) | p90 | Slowest 1% (p99) | Times the limit: p50, p99 |
|---|---|---|---|---|---|
| **All syncs** | 2,826 | **37 ms** | 76 ms | **185 ms** | 2.1, 3.4 |
| Without a conflict | 2,568 | 36 ms | 76 ms | 171 ms | |
| With a conflict | 257 | 38 ms | 77 ms | 239 ms | |
| During the clone's own upgrade | 1 | 191 ms | | | |
| Upgrade until acknowledged | 5,729 | 145 ms | | 495 ms | |

| Phase, in seconds from the start | Half of the hosts | 90% | Last | Long tail |
|---|---|---|---|---|
| The three nodes have built the rekey, from 79 | 232 | | 276 | 44 |
| A host's first clone has synced after the switch at 277 | 277.3 | 278.0 | 278.7 | 0.7 |
| All its clones have synced at version 3, after their random delays | 558 | 563 | 564 | 1 |
| It has verified its 60 million rows | 786 | 833 | 937 | 104 |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other | Remote waits | Disk syncs |
|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 38.0 | 0.3 | 7.8 | 5.5 | 19.8 | 3.3 | 0.3 | 0.9 | 1.1 | 3.0 |
| Next 9% | 105.0 | 2.1 | 18.9 | 9.8 | 36.4 | 20.1 | 10.3 | 7.4 | 1.4 | 3.0 |
| Slowest 1% | 533.2 | 131.0 | 19.0 | 11.9 | 41.1 | 260.5 | 57.2 | 12.5 | 1.5 | 2.9 |

| Machines, % of the cores' time | Computing | Waiting for the disk | Stolen | Idle | Disk busy | Read; written, MB/s | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Median host, before the rollout (31 to 62 s) | 3 | 0 | 2 | 95 | 1 | 0.1; 1.2 | under 0.1 |
| Median host, in its rekey (93 to 124 s) | 74 | 10 | 3 | 8 | 43 | 145; 234 | under 0.1 |
| Busiest node, in its rekey | 48 | 6 | 54 | 46 | 54 | 282; 401 | 0.3 |

**Why the last ones were last.** The rekey has left the sync, and a conflict costs no more than a plain sync. Of the 29 slowest syncs, 16 waited longest for an `fdatasync`, at a median
of 0.3 to 0.6 s and mostly in the minutes of the hosts' rekeys and collections. The switch waited for the slowest node, which needed 197 s against 56 s on the fastest.
The largest part that the product controls at the median is now the process, and the tail is the disk that bulk work shares with syncs.

## Ten times the fleet, on cloud disks (cbfda91d)

**Question.** What breaks at 555 commits a second with 60 million rows, cold caches, real fan-out to 1,000 stores, and disks that are capped at 3,000 requests and 125 MiB a second?
One machine has neither the caps nor the memory pressure. Six real hosts had 204 clones, and four machines simulated 33,796 clones on 994 stores:
`--rows 60000000 --clones 204 --rate 30000 --simulated-clones 33796 --background-rate 1970000 --simulators 4 --duration 620 --steady 300 --build-time 320`.

**It failed.** The administrator's host ran out of its 24 GB of disk before the rollout began, and I stopped the run after 530 s. Its history was not checked.

| Seconds | Sync p50 on a real host | Slowest in 30 s | Cause |
|---|---|---|---|
| 0 to 90 | 44 to 1,744 ms | up to 17 s | The remote. Its caches were cold, a node was collecting, and the hypervisor took up to 4.5 of a node's 8 cores. There were three changes of leader and 32,000 `unavailable` replies, and the nodes' traffic doubled |
| Between the stalls | 24 to 40 ms | 50 to 330 ms, mostly | |
| From 200 to 380, depending on the host, and again later | up to 26 s | 31 s | The host. Syncs waited for the mirror's lock and for `fdatasync`, several workers wrote hundreds of MB at once, and the store grew from 13 to 24 GB during a collection |

- The nodes sent 580 bytes for each commit and store, 250 to 600 MB a second together. They wrote 8 to 22 MB a second each, outside collections.
- 87% of the pushes needed a disk read on the leader. None of the runs at 6 million rows had shown that, because their data fits in the page cache.
- A host used 0.4 to 0.5 cores, 1,200 to 2,400 requests and 9 to 15 MB of writes a second, including the checker's reads. Most requests were reads.
- The adaptive rate limit held a rekey at 103 to 109 MB a second, and the syncs beside it spent 2 ms in `fdatasync`. Without a limit, every `fdatasync` took 70 ms on such a disk.

## With deltas in mirrors, one disk sync and faster forwarding (ab5c3f09)

One run with the options of the second. Two echoes took 6.4 ms at the median and 29 ms at p99, so **the limit is 10.5 ms at the median and 33 ms at p99**.

**It was not a standard rollout.** Eight hosts were still building the rekey after 430 s, and `push --upgrade` waited for them. At 540 s I forced the switch with `--wait 0s`,
and later that of version 3, after the measured time. So the run has more of the build and fewer late commits than the second, and all clones upgraded within 5 s.
All 13 checks of the history passed. The first row below is final. The other figures were taken while ten syncs still waited for their upgrades, and lack those.
An upgrade took 96 ms until its acknowledgement at the median, and 299 s at p99, on the hosts that had not finished.

| Requests | Count | Typical (p50) | p90 | Slowest 1% (p99) | p99.9 | Times the limit: p50, p99 |
|---|---|---|---|---|---|---|
| **All syncs** | 3,448 | **19 ms** | 43 ms | **106 ms** | 159 s | 1.8, 3.2 |
| Before the build | 508 | 18 ms | 30 ms | 58 ms | | 1.7, 1.8 |
| While most hosts build (85 to 200 s) | 579 | 21 ms | 45 ms | 134 ms | | 2.0, 4.1 |
| With a conflict, before the switch | 280 | 18 ms | 37 ms | 130 ms | | |

| Phase, in seconds from the start | Half of the hosts | 90% | Last | Long tail |
|---|---|---|---|---|
| The three nodes have built the rekey, from 88 | 162 | | 176 | 14 |
| A host has built it, judged by its disk writes | About 190 | About 320 | Over 880 | Over 500 |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other | Remote waits | Disk syncs |
|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 20.8 | 0.3 | 5.5 | 3.2 | 10.6 | 0.8 | 0.0 | 0.3 | 1.0 | 1.0 |
| Next 9% | 56.3 | 2.6 | 13.8 | 4.2 | 26.0 | 7.3 | 0.0 | 2.5 | 1.0 | 1.0 |
| Slowest 1% | 13,316 | 13,220 | 24.0 | 5.5 | 42.1 | 18.5 | 0.0 | 6.3 | 1.0 | 1.1 |

| Machines, % of the cores' time | Computing | Waiting for the disk | Stolen | Idle | Disk busy | Read; written, MB/s | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Median host, before the rollout (30 to 60 s) | 3 | 0 | 1 | 96 | 0 | 0.0; 0.2 | under 0.1 |
| Median host, in its rekey (90 to 120 s) | 71 | 8 | 4 | 11 | 33 | 104; 173 | under 0.1 |
| Busiest node, in its rekey | 48 | 7 | 2 | 46 | 41 | 241; 290 | 0.3 |

**Why the last ones were last.** Of the 35 slowest syncs, 15 waited for their clone's upgrade on seven hosts whose build the forced switch had overtaken, and 11 waited longest for the remote, for about 0.1 s.

The eight slow hosts had 359 to 872 s of processor time stolen, like the slowest of the first run, which finished in 201 s. This time the three that I sampled wrote 20 to 35 MB a second, near the 24 MiB floor of the
[adaptive rate limit](../decisions/bulk-pacing.md#a-throttled-disk). It takes a pause of the machine for a stall of the disk, and lowers the limit by a fifth each time. **This is a regression**, which
`stalls_that_do_not_depend_on_the_rate_do_not_lower_the_limit` reproduces. The limit should fall only while that ends the stalls. I did not change the control loop without a run to confirm it.

## Ten times the fleet again (ab5c3f09)

The options were those of the failed run, but with 30 million rows so that the rollout fits on the disks, `--duration 600 --steady 280 --build-time 300`, and the leader killed at 520 s. Two echoes took
9.7 ms at the median and 56 ms at p99, and the hypervisor took 23% of one node's time.
Its history was **not checked**, because it never converged. Twelve minutes after the switch, all 34 clones of four hosts were still in `migrate`. On the one that I examined,
the 16 GiB of memory were full, workers held about 600 MB each, and the disk read 100 MB a second. I did not find what they held.

| Syncs of the 204 real clones | Count | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|---|
| All that succeeded | 5,023 | 54 ms | **9.2 s** | 18 s | 27 s |
| The best minute (90 to 150 s) | | 26 ms | 0.16 s | | |

- **The hosts no longer stall.** Even the slowest 1% spent 5 ms in `fdatasync` and 16 ms on locks. The run had half the rows, so this does not confirm the fix at 60 million.
- **The remote is the bottleneck.** The slowest 1% waited 9.4 s for it, in 3.7 attempts or delays, and 4.6 s for their clone's previous sync. On the second leader, 84% of the pushes were deferred to a rehearsal, which took
  322 ms on average with a staged version, while a merge round took 1.7 ms. The nodes were about half idle, so the pushes probably queue for those rehearsals.
- **The switch did not happen under load.** All nodes had built the version by 330 s, and the hosts' writes had fallen by about 390 s. It came at 710 s, 110 s after the load ended, and two attempts with `--wait 0s` had
  not finished within 20 and 15 s. The killed node read up to 23,000 times a second while it rebuilt its result. I did not find what held the switch before the kill.
- A host used 0.5 cores, 2,500 requests and 12 MB of writes a second before the rollout, including the checker's reads.

## What holds the switch (7ea545e6)

**Question.** What do the nodes, the administrator's host and the upgrading clones wait for in that run? It appeared only with capped disks, evicted caches and 1,000 subscriptions, and the run kept no
stacks. The same 13 machines repeat it with stack samples, and with the nodes' metrics and each machine's busiest threads every 10 s.

One run, which I stopped after the diagnosis, so it was not checked. The hypervisor took up to 3.3 of the leader's 8 cores and 1.8 of the 4 of the administrator's host.

| Symptom | Cause |
|---|---|
| The switch did not come | The nodes had built the version, and the status was `waiting for stores 0/6`. The hosts' builds ran at 24 to 60 MB a second, under the [rate limit's regression](../decisions/bulk-pacing.md#stalls-that-are-not-a-quota). The administrator's store, whose result was 200,000 commits old, had not caught up after 300 s. `--wait 0s` switched in 0.1 s |
| The hosts' memory filled | After the switch, every worker and two threads of the daemon propagated the same outdated result at once, with 0.7 to 1.3 GB each |
| Rehearsals were slow | They took 3 to 7 ms before the rollout, and 260 to 430 ms while the leader was still building, with 3 of its 8 cores busy |
| A host's disk was nearly saturated before the rollout | It made 2,200 to 2,900 requests a second. The stacks showed the compaction's reads |

**Wrong guesses.** I had suspected that a node or the administrator's command chased the head, and that the rehearsals were slow because they also update the staged version. They were slow before there was one.

## Ten times the fleet with those causes removed (67fb78ca)

**Question.** Do the fixes, which were measured with a simulated disk at 2 million rows, let the rollout finish under load on capped disks?

One run with `--duration 720 --steady 400 --build-time 420`, and the leader killed at 480 s. **The hosts' disks filled** 30 s after the load ended, so it was not checked.

| Seconds | Phase | Syncs | p50 | p99 | Mean wait for the remote | A host's requests and MB written, a second |
|---|---|---|---|---|---|---|
| 0 to 120 | Steady | 883 | 26 ms | 137 and 554 ms in the two minutes | 14 and 27 ms | 1,650; 9 to 14 |
| 120 to 300 | All machines build the rekey | 1,245 | 35 to 44 ms | 283 to 391 ms | 21 to 34 ms | 1,500; 90 |
| 305 to 480 | The switch has come earlier than the schedule expects, so all clones are refused | | | | | |
| 480 to 720 | Clones upgrade and deliver late commits, and the backfill follows | 755 | 0.2 to 3 s | 6 to 103 s | 25 to 444 ms | 3,000 to 4,600; 40 to 70 |

The switch now came under load, 195 s after the command, and no host ran out of memory. The bottleneck moved to the hosts, in the phase that no earlier run had reached under load: while late commits arrive,
a store of 11 GB wrote five times as much as before, its collection never paused, and it reached 24 GB. Upgrades then took up to 116 s, and the syncs of those clones waited for them.

## The release (fcef9a78)

**Question.** Does the default rollout on 100 hosts now switch by itself, and what is its p99? At ten times the fleet, does the history pass its checks when the database is small enough for the hosts' disks?

### 100 hosts

One run with `--duration 740 --steady 180 --build-time 270`, a standard rollout with no intervention. All 13 checks passed. Two echoes took 8.7 ms at the median and 36 ms at p99, so **the limit is 13 ms at the median
and 40 ms at p99**. The hypervisor took 22% of one node's time.

| Requests | Count | Typical (p50) | p90 | Slowest 1% (p99) | p99.9 | Maximum | Times the limit: p50, p99 |
|---|---|---|---|---|---|---|---|
| **All syncs** | 3,297 | **24 ms** | 44 ms | **72 ms** | 107 ms | 434 ms | 1.9, 1.8 |
| With a conflict | 302 | 24 ms | 42 ms | 81 ms | | 104 ms | |
| A `migrate` that changes the version | 5,854 | 53 ms | 121 ms | 277 ms | | 1.2 s | |

An upgrade took 84 ms until its acknowledgement at the median, **373 ms at p99** and 1.0 s at p99.9. One of the 5,852 took 157 s, which I did not examine. Another 860 syncs were refused for their version.

| Phase, in seconds from the start | Half of the hosts | 90% | Last | Long tail |
|---|---|---|---|---|
| The three nodes have built the rekey, from 79 | 155 | | 244 | 89 |
| A host has built it, judged by its disk writes and by the switch | About 170 | | 326 | About 155 |
| A host's first clone has synced after the switch at 326 | 328 | 334 | 348 | 20 |
| The same for the backfill, which took from 460 to 478 | 479 | 481 | 485 | 6 |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other | Remote waits | Disk syncs |
|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 24.3 | 0.3 | 5.4 | 3.4 | 14.1 | 0.8 | 0.0 | 0.3 | 1.0 | 1.0 |
| Next 9% | 52.6 | 1.1 | 10.9 | 4.6 | 30.7 | 3.6 | 0.1 | 1.6 | 1.0 | 1.1 |
| Slowest 1% | 98.9 | 15.1 | 20.1 | 5.5 | 39.5 | 13.9 | 0.0 | 4.9 | 1.0 | 1.1 |

| Machines, % of the cores' time | Computing | Waiting for the disk | Stolen | Idle | Disk busy | Read; written, MB/s |
|---|---|---|---|---|---|---|
| Median host, before the rollout (37 to 74 s) | 3 | 0 | 1 | 96 | 0 | 0.0; 0.2 |
| Median host, in its rekey (111 to 148 s) | 67 | 8 | 5 | 18 | 37 | 165; 225 |
| Busiest node, in its rekey | 39 | 10 | 45 | 50 | 54 | 223; 295 |

**Why the last ones were last.** Of the 33 slowest syncs, 21 waited longest for the remote, 6 for their disk sync, 5 for their process and one for its clone's upgrade. The median was 17 ms before the rollout and about 32 ms
after the backfill, when the hypervisor took one to two of the leader's cores and many commits were late. I did not separate those two.

### Ten times the fleet

One run with 15 million rows, `--duration 440 --steady 120 --build-time 140`, and the leader killed at 262 s. It is the first at this rate that converged, and **all 13 checks passed**, for 244,843 commits. No sync failed.
Two echoes took 10 ms at the median and 236 ms at p99, and the hypervisor took up to 47% of a node's time.

| Syncs of the 204 real clones | Count | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|---|
| **All** | 2,871 | **59 ms** | **39 s** | 75 s | 78 s |
| Not during the clone's own upgrade, without a conflict | 2,406 | 54 ms | 1.1 s | 5.6 s | 15 s |
| During the clone's own upgrade | 227 | 16 s | 75 s | | 78 s |

| Seconds | Phase | p50 of each 22 s | p99 of each 22 s |
|---|---|---|---|
| 0 to 66 | Steady | 33 to 35 ms | 114 to 800 ms |
| 66 to 198 | The rekey is built, and the switch comes at 192 | 28 to 50 ms | 111 to 523 ms |
| 198 to 308 | Late commits through the rekey, and the killed leader | 41 to 144 ms | 0.2 to 2.4 s |
| 308 to 418 | Late commits through both migrations | 0.2 to 1 s | 18 to 76 s |

All 29 of the slowest syncs waited for their own clone's upgrade. A `migrate` took 0.28 s at the median and 10 s at p99, and an upgrade until its acknowledgement 1.9 and 81 s. So most of the wait is the delivery, in the leader's
[one queue of late pushes](../decisions/late-waves.md). The p99 is higher than the earlier 9.2 s because that run never reached this phase. The longest gap in acknowledgements was 853 ms.

### What stood in the way

| Measure | Now | Limit | Obstacle |
|---|---|---|---|
| Sync p50 at 20,000 an hour | 24 ms | 13 ms | 5.4 ms of process start and forwarding against 2.1, 3.4 ms of computing, and about 4 ms in the remote beyond the two round trips and its disk sync |
| Its p99 | 72 ms | 40 ms | The network's own tail is above the target of 25 ms. The rest is mostly the remote, on machines that the hypervisor pauses |
| The time until the switch | 247 s | About 90 s, as on the median host | The switch waits for the slowest store |
| Sync p99 at 2 million an hour | 39 s | 240 ms on those machines | Late pushes share one queue, and a host writes whole leaves for each late row |

## After the fixes of the limits

**Question.** A node's build now leaves an eighth of the store's size free. Does the rekey of 60 million rows still fit on these disks at 20,000 syncs an hour? Three nodes and three hosts answer that, before 100 hosts are borrowed.

**It fits,** with 3.3 GB free on the fullest node. One run at 96bca3fa, with `--rows 60000000 --clones 102 --stores 3 --rate 20000 --backlog 0 --duration 740 --steady 180 --build-time 270`, found another bug, however.
One clone's delivery at version 3 downloaded a whole branch of 11 GB, five seconds after its store had collected version 1. That filled the host's disk and ended the run, so its history was not checked. [The leader now resolves such a conflict](../bugs/fixed/resolution-downloads-older-version.md).
The fastest 90% of the syncs took 18.2 ms on average: 5.3 for the process, 3.2 computing, 8.3 for the remote and 0.8 for the disk sync.

## After the speed changes

**Question.** Do the median and the p99 on 100 hosts come within 1.5 times and twice the limit, through a standard rollout with a checked history? Does any upgrade still take minutes?

One run at 7b4b76bf with the options of fcef9a78, a standard rollout with no intervention. **All 14 checks passed, and no sync failed.** These machines were better than the earlier ones: the hypervisor took 1.5% of the busiest node's time instead of 22%.
Two echoes took 4.6 ms at the median and 14 ms at p99, so **the limit is 8.7 ms at the median and 19 ms at p99**. The times fell, but the limit fell more, so this run shows no gain of the code for plain syncs at this rate.

| Requests | Count | Typical (p50) | Slowest 1% (p99) | p99.9 | Maximum | Times the limit: p50, p99 | fcef9a78: p50, p99, maximum |
|---|---|---|---|---|---|---|---|
| **All syncs** | 3,385 | **16.4 ms** | **58 ms** | 228 ms | 1.4 s | 1.9, 3.1 | 24 ms, 72 ms, 434 ms |
| With a conflict | 313 | 17 ms | 39 ms | | 43 ms | | 24 ms, 81 ms, 104 ms |
| Upgrade until acknowledged | 5,660 | 47 ms | **141 ms** | 537 ms | 765 ms | | 84 ms, 373 ms, 157 s |

| Phase, in seconds from the start | Half of the machines | 90% | Last | Long tail |
|---|---|---|---|---|
| A node has built the rekey, from 87 | 157 | | 162 | 5 |
| A host has built it, judged by its disk writes | 167 | 192 | About 340 | About 150 |
| A host's first clone has synced after the switch at 342 | 342 | 345 | 348 | 3 |
| The same for the backfill, which took from 460 to 468 | 470 | 472 | 476 | 4 |

| Mean ms of a sync | Total | Late start | Process | Computing | Remote | Disk sync | Lock | Other | Remote waits | Disk syncs |
|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 16.5 | 0.2 | 4.4 | 3.4 | 8.0 | 0.4 | 0.0 | 0.1 | 1.0 | 1.0 |
| Next 9% | 31.2 | 0.5 | 7.1 | 4.0 | 13.3 | 2.1 | 0.0 | 4.1 | 1.0 | 1.0 |
| Slowest 1% | 157.6 | 9.4 | 11.6 | 4.6 | 43.8 | 83.6 | 0.0 | 4.6 | 1.0 | 1.0 |

| Machines, % of the cores' time | Computing | Waiting for the disk | Stolen | Idle | Disk busy | Read; written, MB/s |
|---|---|---|---|---|---|---|
| Median host, before the rollout (37 to 74 s) | 2 | 0 | 0 | 97 | 0 | 0.2; 0.2 |
| Median host, in its rekey (111 to 148 s) | 75 | 10 | 1 | 12 | 39 | 196; 255 |
| Busiest node, in its rekey | 49 | 8 | 4 | 46 | 50 | 235; 316 |

**Why the last ones were last.** Of the 34 slowest syncs, 15 waited longest for the remote, all between the start of the rekey and its switch. Nine waited for their disk sync, and seven for their process, those seven all on one host.
The p99 of each 37 s was 40 to 285 ms until 407 s, and 23 to 48 ms afterwards. The switch waited about 100 s for one host, from which the hypervisor took 42%.

### What stands in the way

| Measure | Now | Goal | Obstacle |
|---|---|---|---|
| Sync p50 | 16.4 ms | 13 ms, 1.5 times the limit | 4.4 ms of process start against 2.1, 3.4 ms of computing, and 3 ms in the remote beyond the two round trips and its disk sync. [Linker changes gained only 0.4 ms](../decisions/private-extensions.md) |
| Its p99 | 58 ms | 37 ms, twice the limit | Waits for the remote and for disk syncs of about 80 ms, mostly around the rekey, and one slow host. The limit counts 1 ms for a disk sync, and so omits the disks' own tail |
| The time until the switch | 254 s | About 80 s, as on the median host | The switch waits for the slowest store |
