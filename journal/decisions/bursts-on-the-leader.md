# Bursts of pushes on the leader

## Problem

On [separate machines at 555 commits a second](../checks/ten-times-the-fleet-on-separate-machines.md), a sync waited 27 ms for the remote on average, and the p99 before any rollout was 140 to 600 ms.
I suspected periodic stalls, such as checkpoints. **That was wrong: the tail is the bursts,** of 1,930 pushes in one second of every 20. In the first 115 s of that run, the wait had a median of 8 to 10 ms outside them,
against a limit of 8. Of the 33 waits above 60 ms, 28 were in the first burst and 4 in one later event.

In that burst the leader used 6 of its 8 cores, its commits still took about 4 ms, and it rehearsed every push although it read the disk only 0.2 to 0.4 times for each. Rounds follow each other without a pause, so a round with
a fixed cost *a* and a serial cost *b* for each push takes *a* / (1 − *b* × rate). The limit for *b* is 0.52 ms, at which the queue grows without a bound. Beside a staged rekey I estimate 0.35 ms on this machine, from the lengths of warm and cold rounds.

## Method

All processes shared 8 reserved cores and tmpfs, without link-time optimization, on a machine whose other cores were saturated. A preloaded library added 3 ms to each sync of the Raft log, and `benchmarks/slow_reads.c` made the
first read of each page take 0.5 ms. The kernel lacks `netem`, so links had no delay. Temporary builds disabled each change by an environment variable. Runs alternated, and each cell lists them in order. The *burst* is:

```text
fleet throughput --rows 2000000 --rate 1930 --stores 300 --commits 3 --version 1 --stage --limit cache_mib=128
```

A push then reads the disk 0.55 times. The final rows were checked in separate runs of the finished code, and not in most of the timed ones.

## Changes, each by itself

| Change | Workload | Without it | With it |
|---|---|---|---|
| The rehearsing thread frees its unused result, and not the round (a780e253) | 68 clients in a closed loop, staged, 1.2 million rows | 1,946; 1,921; 1,868 pushes a second. The pipeline's thread uses 0.81 to 0.84 s | 2,048; 2,100; 2,224. It uses 0.40 to 0.44 s |
| A round polls its reads for a bounded time, so that pushes are not rehearsed on a fast disk (c6a0d57d) | The burst, two pairs | 2,176 and 2,153 µs of the leader's CPU time for a push; p50 41 and 27 ms | 1,338 and 1,387 µs; p50 34 and 32 ms |
| A waiting push preloads its rows and index entries (9694de6a) | The burst, another seed | Rounds of 31, 12 and 13 ms; p50 82, 33, 31 ms; p99 235, 110, 112 ms | Rounds of 12, 3.2 and 3.2 ms; p50 36, 15, 15 ms; p99 113, 170, 78 ms |
| A clone's first request waits for a change of the records, and no longer polls every 2 ms on a blocking thread (d17b65c7) | 8,000 new clones on 400 connections | 984, 895, 756 µs for a push; p50 92, 90, 76 ms | 548, 544, 520 µs; p50 83, 74, 69 ms |
| A busy leader omits pulls of more than 1,024 commits instead of 32 (8fa19b9e) | 340 clients in a closed loop, 1,000 stores | 1.96 requests for a sync; p50 117, 93, 92 ms; 1.0 to 1.1 GB sent | 1.04 requests; p50 85, 95, 83 ms; **1.8 to 1.9 GB** |
| The propagation of a rekey starts the reads of all its groups first (b3346857) | The burst | p50 34 and 32 ms | 34 and 68 ms |

- **Polling saves processor time, and no latency by itself.** It moves the reads into the round, which raises *a* by about 2.5 ms. Preloading takes most of them out again.
- **The read-ahead of the propagation has no established gain.** One pair in a closed loop gave 1,743 and 2,144 pushes a second, and the two pairs above show nothing. It stays because it removes serial reads from the round, by reading.
- **The larger replies cost bytes on the leader,** because the followers' long polls no longer deliver some of those entries first. `fleet overload` shows no difference: at three times the capacity it gave 1,454, 2,100 and 1,927 syncs a second with 32, and 1,852, 1,668 and 2,031 with 1,024.
- At 30 cold pushes a second, all from new clones, the median went from 15.3, 15.4 and 17.3 ms to 13.3, 13.4 and 13.5 ms with all changes. Such a push now holds the round for 3.3 ms instead of 0.1, which a concurrent push would wait for.

In the next run on separate machines, almost no push was rehearsed in the first 120 s, and the p99 of all syncs fell from 1,400 to 364 ms. That run had other machines and other changes too, and lacked the preloading and the larger replies.

## Why a round polls

| Option | Outcome |
|---|---|
| More blocking reads in a round | Not built. One read of a throttled disk would stall every database |
| A cheaper rehearsal, whose edits are deltas | Not built. A propagation compacts its input, so it would save nothing during a rollout |
| Rehearsals of whole batches | Not built. Each push would still be merged twice |
| Choose by the elapsed time of reads | Not built. It includes the wait for a core, so the rehearsals' own load would keep them switched on |
| **Start the read, and poll it with `RWF_NOWAIT`** | Kept. The wait is bounded whatever the disk does, and a count of polls does not grow when cores are scarce. A slow disk leads to the rehearsals as before |

## What failed

- **The first polling was 40 times slower than the rehearsals,** with a median of 2.2 s. I blamed serial reads in the propagation, and overlapped them without any effect. That more polls made it worse was the clue. The store leaves a record near the previous one
  to the kernel's readahead, so some reads were never started, and each used up all polls of its batch. A repeated request now starts the read, and one read gets at most 10 polls.
- **Editing a propagation's indexes in parallel** (8e7beecd, removed in 07b126e3) gave 1,978 pushes a second against 2,144, in one pair.
- **Using the pool from 3 pushes and 8 rows on,** instead of 8 and 32, changed nothing: 2,019 against 1,978.
- **Long polls without their read barrier** would save about a quarter of the leader's messages, by arithmetic. Not built, because that [was a bug](../bugs/fixed/waiting-pull-without-barrier.md).

## What stands in the way

- **The serial cost of a push.** Before the preloading, a round of 20 pushes spent these µs on each: 114 on tree edits, 75 on reading and merging rows, 116 on the propagation, and 66 on validation, the log and the proposal. The profile is flat, and hashing is
  a seventh of a tree edit. A leader that loses 30% of its time to the hypervisor therefore still falls behind in a burst. The next step is to propagate one round while the next is merged, which needs a rollback of the later round.
- **The fan-out is unchanged,** at 580 bytes for each commit and store. The bytes of the leader's replies grow with the square of the rate, to 130 to 160 MB a second in a burst. A better codec needs a negotiated field, and I did not measure one.
- The failover was not changed or measured again. No test counts the lookups of a first request, the thread that frees a rehearsal, or the propagation's read-ahead.
