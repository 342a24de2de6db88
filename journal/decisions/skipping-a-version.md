# Upgrading a clone that skips a version

## Problem

On [separate machines](../checks/ten-times-the-fleet-on-separate-machines.md) at 555 commits a second, an upgrade until its acknowledgement had a p99 of 23 s. The records of the second run, by kind of upgrade:

| `migrate` | Count | p50 | Maximum |
|---|---|---|---|
| To version 2 | 170 | 0.12 s | 2.4 s |
| To version 3 | 170 | 0.11 s | 4.6 s |
| From 1 to 3, without a conflict | 24 | 6.6 s | 15.6 s |
| From 1 to 3, with a conflict | 10 | 14.3 s | 26.7 s |

Every `migrate` above 5 s skipped a version with pending commits. About 55,000 commits lay between the two switches, half of them late. A profile showed three costs that grow with those commits.

1. The clone pulls them under work of version 1, which needs [the mirror of both versions](deltas-for-late-rows.md). The first clone of a store composed it, and the others waited.
2. If its work conflicts with them, it keeps the rows of the first switch. The backfill was then propagated backward over all those commits, by each such clone in turn.
3. Each clone decoded all of them to find the writes to its own rows, and did so twice if a rekey had moved one of those.

**Wrong guesses.** I expected results that had not caught up, and the compaction of the tail. Neither showed: the clones that did not skip were fast in the same seconds.
The delivering syncs of 2 to 3 s waited for the leader's queue, and not for their host.

**The limit** is two requests for each version and a few disk syncs, which is about 20 ms on one machine.

## Options

| Option | Outcome |
|---|---|
| A skipping clone does not pull between the upgrades | Not built. It needs only the initial run below, but `migrate` would show other rows than it does now, and could fail on rows that the fleet has corrected |
| **The daemon composes the mirror during the build** | Kept. The first skipping clone would do the same work. It starts only if the store has a mirror of an older live version |
| **The daemon stores an initial run**, on the result of the previous migration | Kept. All skipping clones with a later conflict have those rows under their own work |
| The clone asks the remote's index, as a lazy clone does | Not built. It moves the work of the whole fleet to the leader, which is the bottleneck of a rollout |
| The store keeps a whole `WriteIndex` | Not built. It has each write, and so is about as large as the log |
| **The daemon indexes the subjects of the last entries** | Kept. A key has 16 bytes, and names an entry that the clone then decodes |

All three are caches under references of their own, and a clone without them does what it did before. The mirror and the run cover at most 131,072 commits.
The index covers about a million records. A lookup beyond either of its ends reads the log as before, and a merge that has decoded as much as the index covers stops using it.
The merge oracle compares every lookup of a twelfth of its merges with and without an index.

## Each change by itself

`benchmarks/skipped_versions.py --rows 3000000` has 15,000 late and 15,000 ordinary commits between the switches. Each cell is the time of `migrate` in ms, for each run. The timed commands ran without their daemon on
8 reserved cores and tmpfs, and the node and the daemon ran on cores that builds had overloaded.

| State of the code | First clone | Next clone | First with a conflict | Next with a conflict |
|---|---|---|---|---|
| Before | 1,091; 970; 1,296 | 484; 377; 489 | 566; 624; 665 | 532; 508; 618 |
| With the composed mirror and the initial run | 432; 429; 512 | 535; 411; 484 | 509; 447; 483 | 544; 489; 536 |
| With the index too | 27; 33; 35 | 27; 32; 29 | 101; 89; 110 | 92; 117; 110 |

The composed mirror is the gain in the first column of the second row. The initial run shows there in the CPU time of a clone with a conflict, which fell from 830 to 1,080 ms to 460 to 550 ms:
the backfill of these 50,000 issues ran again on 8 idle cores in about 100 ms. On the hosts, with ten times the issues, it is the likely difference between 6.6 s and 14.3 s.

**The cost** is a later switch. That to version 3 took 2.2 to 2.9 s before, 6.1 to 6.5 s in the second row and 8.6 to 8.8 s in the third, with the daemon at low priority on the overloaded cores.

`fleet --rows 3000000 --clones 34 --stores 1 --rate 5000 --simulated-clones 3400 --background-rate 2000000 --duration 150` ran on 8 reserved cores, once for each seed and build, and passed all checks.
The slowest `migrate` fell from 1,001 to 147 ms with seed 5, and from 1,018 to 130 ms with seed 6. The slowest upgrade until its acknowledgement fell from 1,199 to 270 ms, and from 1,081 to 856 ms.
That last one waited 700 ms for the leader.

## The preparation must not hold the switch

The first version (0e6412a4, 5a5c1817) did all this inside the passes that follow the mirror, on a quarter of the threads. That was a mistake. On separate machines with 4 cores, the switch to the backfill
came after 100 s instead of 20 s. Clones that migrated right at that switch took up to 1.8 s, probably because the long passes had left the result behind. By then no clone was left to skip a version.

The work now has its own thread, from the start of the build, and uses all cores at low priority. A store that has caught up delays the switch for it by at most 5 s. The switch cancels what is
unfinished, which the first clone then does as before. In one run of the command above with seed 6, the switch took 2.4 s (2.1 s without any preparation), the slowest `migrate` 479 ms,
and the slowest upgrade until its acknowledgement 546 ms. This version was not measured on separate machines.

## What is left

- On a host that cannot prepare between the staging and the switch, skipping clones are as slow as before, apart from the index.
- A clone that has pulled some commits after the first switch, and then has a conflict, still propagates the run backward over the others.
- The initial run serves one skipped version. A clone that skips two has other rows for the third migration.
- A store without a daemon prepares nothing, and neither does a migration that needs recomputation.
