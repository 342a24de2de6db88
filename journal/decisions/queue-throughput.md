# Queue throughput

## Problem

Target 17 asks that 200 agents take issues in strict order with one request each, at twice the rate of PostgreSQL's `SKIP LOCKED`. The
[design of remote scripts](remote-scripts.md) gives the one request. This file is about the rate.

All figures are claims a second on one virtual machine with 32 AMD EPYC cores, which ran only three nodes, or PostgreSQL with two standbys and a
quorum commit, and all agents. Each cell lists three runs of `benchmarks/compare-queue`.

## The first version

Commit 08f19a6d ran scripts for 5 ms in each round, then merged their commits, and continued an unfinished request only after that round had committed.

| Agents | Claims a second |
|---|---|
| PostgreSQL, 200 connections | 2,844, 2,624, 2,716 |
| PostgreSQL, 32 connections | 12,550, 13,282, 13,472 |
| PostgreSQL, 1 connection | 889, 923, 932 |
| 200 connections to one `serve` | 4,748, 4,270, 4,575 |
| 200 connections to four | 6,634, 6,588, 6,709 |
| 1 connection | 236, 260, 270 |
| 200 command lines | 2,093, 1,985, 2,059 |
| 200 command lines on lazy clones | 2,072, 2,086, 2,102 |

PostgreSQL is slow with 200 connections because each claim skips the rows that the others have locked, and the dead index entries that their snapshots keep.
That cause is inferred from the run with 32, not profiled. `SKIP LOCKED` also gives no strict order.

## Roofline

Strict order makes the scripts serial, so one thread bounds the rate. A profile on a busy machine, which only indicates the shares, gave per claim:

| Step | µs | Where |
|---|---|---|
| Run the script: 10 for the index search, 10 for merging deltas, 3 for parsing | 41 | The leader's worker |
| Record its commit | 14 | The same |
| Merge the commit | 45 | The leader's merge thread |
| Record the request | 20 | The clone |
| Apply the pulled commit | 58 | The clone |
| Wake the threads that wait | 30 | The clone |

The worker alone allows 18,000 claims a second. No function had a large share, but the steps ran one after another, so the remedy was to overlap them.

## The options

Commit 3e0f2eff continues an unfinished request at once, merges every 2 ms while the worker runs on, and lets a clone make two requests at a time, so that it
pulls for one while the leader runs the other. A build that read these constants from the environment compared them, with 200 connections to one `serve`.
The host of this machine was busy during the second and third runs, which slowed PostgreSQL as well, so compare within a run.

| Option | Claims a second | Decision |
|---|---|---|
| As committed | 6,616, 5,580, 5,084 | |
| One request at a time | 5,118, 4,265, 4,168 | Two gain 22 to 31% |
| Four requests at a time | 7,008, 5,658, 6,102 | Not taken. The gain of 1 to 20% is too uncertain, and each slot is a record on the remote |
| Merge only after the round's last script | 6,366, 5,448, 4,915 | The overlap gains 2 to 4%, which is within the noise. It is a candidate for removal |
| Merge without the thread pool | 6,723, 5,852, 5,203 | It saves 16% of the nodes' CPU time. Not taken yet, because the threshold is shared with pushes, which were not measured |

Not built: running the next round's scripts before this round is merged, recording commits on the merge thread (an estimated 7%), and a cache of parsed scripts (3 µs).

## Result

[The measurements](../checks/measurements-before-0.3.0.md#a-queue) have the figures. One `serve` has 2.0 to 2.4 times the rate of PostgreSQL with 200 connections, and is 2.8 times from the roofline
in the undisturbed run. Four are no faster than one, and no faster than in the first version, which suggests that the leader is now the limit.

The misses:

- **The command line** has 0.6 to 0.7 times PostgreSQL's rate. Each claim starts a process, makes a TLS connection and syncs its own state file.
- **One Python process** has 0.7 to 1.1 times that rate, and four have 1.4 to 2.3 times. The cause was not profiled.
- **PostgreSQL with 32 connections is twice as fast** as `serve`. So is PostgreSQL with 200 when each agent also closes its issue, in a run of 10,000 issues.
  The factor of two thus holds only for the case in which PostgreSQL contends most.
