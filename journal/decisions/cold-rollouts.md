# A rollout at 555 pushes a second on cold disks

## Problem

On 30 million rows and capped disks, [the sync p99 was 9.2 s and the switch came only after the load](../checks/where-the-time-goes.md#ten-times-the-fleet-again-ab5c3f09). A rehearsal took 322 ms
on average, a round 1.7 ms, and the leader was half idle.

`benchmarks/slow_reads.c` reproduces it on tmpfs. It gives each node reads of 1 ms, 3,000 of them a second, and a page cache that drops a page after 5 s. The runs below are single runs of
`fleet throughput --rows 2000000 --rate 555 --commits 6 --version 1 --limit cache_mib=64`, with 20,400 pushes, without TLS, and with all processes on 8 cores.

| Option | Code | p50 | p99 | p99.9 | Maximum | Rehearsal | Followers' replay of a batch |
|---|---|---|---|---|---|---|---|
| `--stage` | Before | 36 ms | 751 ms | 1.4 s | 3.6 s | 10 to 467 ms | Up to 7.7 s |
| | 966f3795 | 12 ms | 31 ms | 46 ms | 100 ms | 5 ms | 3 to 14 ms |
| `--upgrade` | Before | 24 ms | 8.2 s | 11.7 s | 13.1 s | Up to 975 ms | Up to 3.0 s |
| | 966f3795 | 12 ms | 112 ms | 164 ms | 188 ms | 3 to 7 ms | 3 to 15 ms, after the first 4 s |

Before, the followers' builds took 58 and 64 s and ended with the load. Now all take 11 to 13 s, and the switch follows at once. The 112 ms are those of the late pushes after it.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A rehearsal took the lock of the rounds to find the staged run | On separate machines, rehearsals rose from 5 to 50 ms and more at the request for the upgrade, minutes before any run existed. A stack showed the wait | Each proposal publishes a copy of the head |
| It merged into the applied state, but with the run of the speculative head, which it first propagated backward | Reading | It merges into that copy |
| Nearly every push entered a round, failed at its first cold read and took its batch along. After two such failures it joined the one queue of preparations | Bursts of `prepared_pushes_total` without any late push | Once an eighth of the pushes are cold, each is rehearsed first. A rehearsed batch may read the disk four times |
| Replay and propagation read one leaf after the other | 555 commits a second with three reads of 1 ms each cannot keep up | Edits and diffs start up to 16 reads with `posix_fadvise` |
| The leader's builder repeated the propagation of the rounds | Reading | It adopts their run |
| The round that staged a run propagated whatever the builder lacked | Reading | The coordinator first catches up outside a round |

Each row below removes one change from the finished code. They are single `--stage` runs with 1.2 million rows, 10,200 pushes and TLS. Other work took the cores during the last one,
as its rounds of 15 ms show, so it says only that the followers fell behind.

| Without | p50 | p99 | Rehearsal | Followers' replay of a batch |
|---|---|---|---|---|
| Nothing | 10 ms | 34 ms | 4 to 5 ms | 3 to 9 ms |
| The copy of the head, by taking the lock again | 14 ms | 39 ms | 7 ms | 3 to 5 ms |
| The rehearsal before the first round | 30 ms | 277 ms | 6 to 7 ms | 5 to 8 ms |
| The read-ahead | 145 ms | 874 ms | 15 to 18 ms | 100 to 800 ms |

The lock thus costs little by itself while rounds are short and threads wake quickly. That it caused the 322 ms on the separate machines is likely, but not shown. The adoption
of the rounds' run is guarded by a count, and was not timed by itself.

The read-ahead needs no thread and no list of keys from the caller. Its limit keeps a long catch-up from filling the disk's queue. In its test, edits wait 105 times instead of 486, and a
diff reads 3% more leaves. Rehearsing the trees of one push on several threads would have served only the leader.

## What held the switch

- **Before the leader was killed, the stores did.** [Their catch-up](catching-up-a-build.md) never ended.
- **Afterwards, the wait for a straggler did.** A leader waited for half of the time since the build had begun, and the new one counted that from its own first poll: 174 s more. It now counts
  from the end of its own run.
- **The straggler was the restarted node.** It scrubbed its saved result and the result's input, bypassing the page cache, with up to 23,000 reads a second. That scrub now ends when another
  voter has the result, which can repair it. A sole voter, or one whose peers have all restarted too, still finishes it.
  With 2 million rows on tmpfs, a restarted follower then had its result after 0.3 s.

## What the separate machines added

The counters of a second run with the old code showed three things that one machine had not.

| Finding | Change | In the next run (67fb78ca) |
|---|---|---|
| The followers read nothing, because their page caches held the whole store. The leader's held about half of it, and it read 8 to 12 MB a second in single leaves | A node that applies 100 commits a second reads the uncached parts of its store in order, at up to 48 MiB a second, if the store fits in memory | No push was rehearsed from 50 s until the build ended |
| Up to 6,800 pulls a second reached the leader. A follower refused hundreds of long polls at a time, and a client then preferred the leader for 30 s | Only a follower that does not answer at all ranks below the leader | 600 to 2,100, of which 555 belong to pushes |
| Every 2 s a round rewrote the records of about 1,100 clones | Another thread does, and the round adopts the tree | Not measured by itself |

Until the switch, the mean time of a push in each 20 s was then 7 to 46 ms, against up to 1.1 s in each 10 s before. The hypervisor also took less time in that run.
On one machine with a real disk and 2 million evicted rows, the rehearsals fell from 300 a second to one within 28 s of loading.

The workload has bursts of 1,930 syncs a second, which hold a sixth of all syncs. With two cold reads for each push, a burst alone exceeds 3,000 requests a second. No scheduling
of the reads can therefore meet a p99 of 50 ms, and only the cache can.

## What is left

- Rehearsing every push took half of the leader's processor time in a burst. Rounds now [wait briefly for a fast disk](bursts-on-the-leader.md).
- [A wave of late pushes](late-waves.md) exceeds what their queue accepts.
- A store that exceeds three quarters of the available memory is not loaded at all.
- Warm pushes beside a staged rekey have about three times the p99 of those without. The propagation is a quarter of a round, in many small parts, and takes the thread from about half
  to nearly all of its time at 555 pushes a second. Beside a bulk push the factor is the same, and I did not profile it.
- No test counts the chunks of the shortened scrub, or checks the new leader's wait.
