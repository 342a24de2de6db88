# Catching up a store's build

## Problem

At 555 commits a second on 30 million rows, [the switch came only after the load had ended](../checks/where-the-time-goes.md). All 34 clones of a host then ran
`migrate`, and its 16 GiB of memory filled up.

A store [builds the rekey ahead](building-ahead.md), which took 200 s on a disk of 3,000 requests a second. The result was then 110,000 commits old. The hosts' counters show
what followed: the daemon propagated it over those commits on one thread, with about three scattered reads for each event, on a disk whose requests the mirror's compaction
already used up. It reported the build as finished only after a pass of under half a second, or after eight passes, and no pass ended before the load did.

Only the first run of a migration had a lock. After the switch, every `migrate` and two threads of the daemon propagated the old result by themselves, with 0.6 to 1.3 GB each.
Stacks from a second run confirmed both causes.

**Wrong guesses.** The suspects were a tail of 200,000 deltas in each process, and each clone's replay of the commits that it had missed. A tail is read on demand, and
the clones had synced until the load ended. A rollout at the same rate on one machine with 1 million rows showed nothing, because there the daemon keeps up.

## The work is done once

`benchmarks/concurrent_upgrades.py --rows 2000000 --backlog 50000` lets 34 clones migrate at once, when their store's result lacks 50,000 events. These are single runs on tmpfs,
on 12 cores of a busy machine.

| | Until the last has ended | CPU time | Sum of the peak memories | Largest |
|---|---|---|---|---|
| Each process propagates (c598c6b8) | 17.3 s | 60.6 s | 9,862 MiB | 347 MiB |
| **One process propagates, and the others wait** | 5.0 s | 3.4 s | 1,207 MiB | 285 MiB |

| Question | Choice and reason |
|---|---|
| A stalled holder | One waiter replaces it, by taking the next lock of a series, and each replacement doubles the timeout. Before, all waiters did the work after a timeout, also for the first run and for a compaction |
| The timeout | 1 s without a heartbeat, against 10 s for the first run. A following daemon holds the lock up to a third of the time, and pausing it must stay cheap |
| A command waits while the daemon propagates | The daemon finishes its pass, at low and not at idle priority. A propagation has no checkpoints, so taking it over would repeat it |
| Smaller batches, to bound the memory further | Not built. An input must satisfy the constraints, so only a state of the log will do, and the store keeps no compacted states in between. One propagation stays under the memory limit, and runs the step in bulk beyond it |
| Where the result goes | Through a bulk writer, while it is built. It used to stay in memory and then go to the segment that pulls sync. I first did the same for the backward propagation of a conflicting clone. A bulk segment does not deduplicate, so `conflicting_clone_migrates_privately` then failed in half of its runs |

## When a store has finished

A pass covers the commits that arrived during the previous one, so the passes shrink only if the disk has capacity to spare. The store now reports its build as finished
once a pass takes more than half as long as the one before. The switch then ends the commits at the old version, and the last pass has the disk to itself.

That rule gave up on a store that was only slow because of its priority. It [now raises the priority first](../bugs/fixed/catch-up-without-gain.md).

The pause between passes was twice the last pass. That makes the passes grow without end once propagating takes a third of real time, so it is now at most 2 s.

## Fewer requests

A scattered read of a background thread loaded only its chunk. It now loads its whole window of 256 KiB once eight pages of that window are cached, which is after about four
misses. Those have cost a cloud disk about as much as the window does, so the rule costs at most twice the optimum, whatever the page cache keeps. It also serves compaction.

`fleet mirror --nodes 1 --rows 4000000 --rates 555 --duration 100` ran once with each build, on an unthrottled disk, with the store dropped from the page cache at the start. In 85 s, the
daemon made 91,600 read requests for 652 MB before, and 31,500 for 870 MB with the rule. That store fits in memory, so the run shows only how fast the cache fills.

## Late commits

With these changes and the rate limit's fix, the switch came under load. The next bottleneck appeared when the fleet upgraded, and about half of its commits were late. Each daemon then
made 4,500 requests and wrote 45 to 70 MB a second, instead of 9. A `migrate` took up to 115 s, and the disks filled with garbage.

Only the newest head takes deltas. These are the bytes that a store gained for one commit of 500 scattered updates, in a table of 100,000 rows with one index:

| Commit | Bytes for each row | What is written |
|---|---|---|
| At the current version | 170 | Deltas |
| Late | 4,900 | Also a leaf of the migration's output, which the entry's base hash covers |
| Late, while a clone of the store is at the old version | 11,200 | Also the old head and the migration's run, with their indexes, for the mirror of both versions |

A clone with pending commits that skips a version needs that mirror, and each such `migrate` composed it by itself. One process now composes it at a time, and writes through a bulk writer.
The daemon's pause grows with its last update, from 2 s to at most 15 s. `concurrent_upgrades.py --late --rows 1000000 --backlog 20000 --clones 16` ran once with each build, on 12 busy cores and tmpfs:

| | Until the last has ended | CPU time | Sum of the peak memories |
|---|---|---|---|
| Each process composes | 6.4 s | 23.4 s | 4,053 MiB |
| **One process composes** | 6.9 s | 7.2 s | 1,371 MiB |

That run has no daemon and no disk, so the effects of the pause and of the bulk writer on a host's requests are not measured.

## What is left

- This work left the bytes of a late commit unchanged. The base and the lineage have since [got deltas](deltas-for-late-rows.md), and the daemon no longer composes older versions.
- A `migrate` with pending commits still decoded every commit that its clone had missed. That took 1.2 to 1.4 s for clones that [skipped a version](skipping-a-version.md) at 555 commits a second.
