# Queue throughput

## Problem

Target 17 asks that 200 agents take issues in strict order with one request each, at twice the rate of PostgreSQL's `SKIP LOCKED`. The
[design of remote scripts](remote-scripts.md) gives the one request. This file is about the rate.

All figures are claims a second on one otherwise idle machine with 32 AMD EPYC cores, which ran three nodes, or PostgreSQL with two standbys and a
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
