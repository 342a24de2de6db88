# Measurements of release 0.3.0 on one machine

These are the runs behind [Performance](../../docs/performance.md), which has the commands. Each commit ran on a fresh virtual machine with 32 AMD EPYC cores.
Cells list the runs in order. No run failed a check of its answers.

| Machine | Commit | Start of `true` | Append and `fdatasync` | Direct writes |
|---|---|---|---|---|
| A | c598c6b8 | 0.66 ms | 0.41 ms | 2.1 GB/s |
| B | e4a795ff | 0.80 ms | 0.43 ms | 1.6 GB/s |
| C, D | b6e96b18, fcef9a78 | Not measured | | |

To save time, some measures ran at once on separate cores: 3 beside 5; the three runs of 11 beside DoltLite and `interfaces.py`; and 9 and 12 beside 14. Of those, only 3, 9 and 12 used the disk.
The peers' imports ran beside the import of target 7. The rooflines of 1 and 4 are a process start, two round trips and two syncs, and two round trips and three syncs. That of 14 is five round
trips: TCP, TLS, the schema, the row and the claim.

## The rollout: targets 1 and 6

The two sides of each comparison ran in turn. Each run lasted 60 s and had 2,092 to 2,835 timed syncs, of which none failed. The first working version supports only `--profile baseline`.
With `--backlog 0`, a store without a daemon pulls a few commits in each sync instead of the real fleet's 100, which favors the older code. So short a run overweights the time of the builds.

| | d3ea2ffc, `baseline` | C, `baseline` | 0.2.0, `standard` | D, `standard` |
|---|---|---|---|---|
| Sync p50, ms | 62, 71, 3,063 | 22, 20, 21 | 66, 87, 74 | 21, 22, 23 |
| Sync p99, ms | 3,725; 8,742; 18,985 | 305, 187, 142 | 3,391; 6,016; 4,284 | 455; 1,316; 402 |
| Longest sync, s | 5.3, 10.9, 21.8 | 0.6, 0.7, 0.3 | 6.9, 9.0, 7.8 | 61.8, 2.2, 0.8 |
| Version refusals | 797, 824, 472 | 81, 472, 122 | 636, 533, 494 | 325, 338, 223 |
| Commit p50, ms | 12, 12, 62 | 8.6, 7.2, 8.0 | 11, 12, 11 | 7.9, 8.6, 8.8 |
| Commit p99, ms | 475, 316, 568 | 128, 69, 64 | 96, 106, 97 | 143, 437, 178 |
| Upgrade to acknowledgement p99, s | 33, 11, 22 | 0.25, 0.30, 0.29 | 29, 25, 25 | 0.37, 0.28, 0.26 |
| The remote's rekey, s | 13, 9, 30 | 23, 20, 32 | 17, 18, 18 | 27, 26, 31 |
| Disk writes during the rollout, MB a second | 437, 435, 329 | 292, 303, 293 | 369, 378, 384 | 317, 294, 295 |
| Disk on hosts afterwards, GB | 9.7, 9.6, 10.0 | 5.4, 5.5, 5.3 | 5.6, 5.5, 5.6 | 8.5, 5.4, 5.4 |

- The hypervisor withheld 347 s of processor time from the third run of d3ea2ffc.
- In D's first run, one upgrade took 33 s and the hosts ended with 3 GB more. That fits the known cost of a conflict with commits from before an upgrade, but its logs were not kept.
- D's p99 is above C's. They differ in the profile and the machine as well as in the code, so this neither shows nor excludes a regression.

## The other targets

| # | Commit | Measure | Runs |
|---|---|---|---|
| 3 | C | CPU in the background; in workers | 11% and 5% in each |
| | | Writes a second; MB a second | 268, 265, 267; 10.1, 10.1, 20.2 |
| | | Sync p50; p99 of 500, ms | 11.5, 11.8, 11.4; 21, 22, 20 |
| 4 | C | `serve`; PostgreSQL, p50 of 300, ms | 11.6, 12.2, 13.1; 8.3, 8.6, 8.9 |
| | | `sql --commit --sync`; `psql` | 15.2, 16.0, 17.5; 43.5, 45.8, 49.5 |
| 5 | C | No conflict, p50 of 48, ms | 11.5, 12.1, 11.6 |
| | | Ratio with `ours`; `theirs`; two inserts | 1.04, 1.05, 1.05; 1.04, 1.05, 1.03; 1.03, 1.08, 1.05 |
| | | A deleted parent; an uncommitted change | 5.05, 5.15, 5.06; 2.70, 2.89, 2.75 |
| | | 48 clones on one cell, p50, ms | 115, 138, 118 |
| 7 | A | Low priority; normal, s | 54.7, 48.1, 49.9; 21.5 |
| | | Another clone's commit p99, ms | 16, 14, 15; 40 |
| | | CPU time, s. Each read 15.4 GB and wrote 20 GB | 243, 233, 244; 255 |
| 8 | B | Pull, ms | 70, 72, 82 |
| 9 | D | Idle p99, ms | 16.0, 10.9, 9.5 |
| | | With late commits; staged | 13.6, 11.3, 11.1; 10.9, 13.0, 13.9 |
| | | During the bulk push; in its whole run | 101, 116, 126; 28, 28, 35 |
| | | During the first clones; in their whole run | 196, 330, 216; 177, 274, 193 |
| 10 | B | Median and longest gap: killed; paused; cut off, ms | 108, 339; 444, 462; 435, 442 |
| | | Median and longest time until normal latency: slower; unreachable, s | 2.8, 3.1; 0.4, 6.4 |
| | | Longest sync in those five cases, s | 12.0; 0.6; 10.1; 8.5; 9.0 |
| 11 | D | Capacity, syncs a second; share under overload | 3,173; 3,056; 2,975. 63%, 68%, 63% |
| | | Syncs that failed under overload, of about 40,000 | 53, 33, 35 |
| | | End of the last slow sync after the outage, s | 4.64, 5.32, 4.94 |
| 12 | D | A third of the disk's writes, MB a second; restart, s | 8.2, 8.8, 8.4; 0.30, 0.27, 0.28 |
| 14 | D | p50; p99, ms | 279, 278, 284; 331, 322, 354. The p99 of all 2,010 is 333 |
| | | p50 and p99 at 600,000 rows, one run | 283, 323 |
| 15 | D | Sync p99; upgrade p99 of 220, ms | 56, 52, 58; 625, 490, 596 |
| 17 | B | PostgreSQL with 200 connections; with 32 | 2,201, 2,463, 2,206; 11,386, 13,403, 11,716 |
| | | `serve`; the command line | 6,005, 6,358, 5,710; 1,462, 1,725, 1,512 |
| | | One Python process; four | 2,210, 2,534, 2,158; 5,241, 6,005, 4,774 |
| | D | PostgreSQL, once; one Python process | 2,460; 2,816, 2,810, 2,771 |
| | | With `--close --faults`, once: `serve`; Python; the command line | 2,883; 1,534; 953 |
| 18 | B | Last watcher, p50; p99 of 2,000, ms | 11.1, 10.7, 10.6; 16.8, 15.7, 15.4 |

`benchmarks/count-elections loss 1800` found no election in 30 minutes and 12,161 syncs, on a busy machine with the code of 7ea545e6.

## Queries against release 0.2.0

Each cell has four runs of 0.2.0, four of B, and the ratio of the medians. They ran in turn, and their times are in milliseconds.

| Operation | Library | `serve` | Command line |
|---|---|---|---|
| Show an issue | 0.66, 0.43, 0.46, 0.43; 0.69, 0.85, 0.67, 0.63; **1.53** | 1.9, 1.9, 1.6, 2; 2, 2.6, 2.1, 2.1; 1.11 | 7.8, 6.4, 5.1, 5.1; 6.5, 9, 6.4, 6.5; 1.13 |
| Ready work | 18, 15, 17, 15; 19, 17, 17, 17; 1.06 | 19, 26, 24, 18; 17, 26, 24, 17; 0.95 | 57, 39, 47, 42; 42, 46, 40, 40; 0.92 |
| List with six joins | 6.9, 5.6, 6, 5.5; 7, 6.3, 9.2, 6.8; 1.19 | 8.3, 8.1, 8.1, 7.2; 7.9, 8.2, 10, 8.6; 1.04 | 27, 17, 19, 18; 24, 33, 23, 26; **1.35** |
| Claim | 0.8, 0.94, 0.95, 0.65; 0.98, 1, 0.98, 0.76; 1.13 | 1.9, 1.9, 1.9, 1.6; 1.9, 2.1, 2.1, 2.2; 1.11 | 7.3, 9, 6, 6.5; 6.3, 10, 6.4, 8; 1.04 |
| Create | 1, 1.2, 1.3, 0.86; 1.3, 1.3, 1.2, 1; 1.14 | 3.5, 2.8, 3.2, 2.7; 2.9, 3.6, 3.4, 3.6; 1.17 | 7.8, 9.4, 6.7, 7.3; 7.5, 9.8, 7.1, 9.2; 1.11 |
| Close | 0.98, 1.2, 1.3, 0.87; 1.3, 1.2, 1.3, 1.1; 1.15 | 2.9, 2, 2.5, 2.2; 2.3, 2.7, 2.7, 2.8; 1.15 | 8.7, 9.2, 6.3, 6.1; 7.9, 11, 7.3, 9.4; 1.15 |
| Refresh blocked flags | 1.1, 1.3, 1.4, 0.98; 1.3, 1.1, 1.5, 1.2; 1.04 | 2.7, 1.9, 2.9, 2; 2.4, 2.5, 2.7, 2.9; 1.11 | 9.4, 9.5, 7, 6.2; 9.7, 11, 8.4, 12; **1.26** |
| Cycle check | 1.3, 1.8, 1.2, 1.1; 1.6, 1.3, 1.5, 1.5; 1.20 | 2.3, 1.5, 1.9, 1.5; 1.9, 2, 1.8, 2; 1.15 | 11, 9.8, 9.2, 8.6; 14, 16, 12, 18; **1.58** |
| Search | 97, 87, 82, 83; 86, 97, 100, 88; 1.09 | 140, 87, 89, 93; 85, 86, 88, 140; 0.96 | 120, 130, 150, 100; 140, 120, 130, 110; 1.00 |
| Page | 2.3, 1.9, 1.7, 1.7; 1.9, 1.8, 2.5, 1.9; 1.06 | 2.5, 2.5, 2.2, 2.6; 2.4, 3, 3, 2.9; 1.18 | 12, 9.3, 9.2, 8; 9.6, 11, 14, 12; **1.24** |
| Point select | 0.023, 0.022, 0.023, 0.022; 0.022, 0.021, 0.041, 0.024; 1.02 | 0.26, 0.25, 0.22, 0.25; 0.26, 0.29, 0.29, 0.27; 1.12 | 6.4, 5, 6.4, 4.7; 4.6, 5.7, 4.9, 6.2; 0.93 |
| Indexed range | 0.83, 0.76, 0.7, 0.72; 0.89, 0.74, 0.81, 0.78; 1.07 | 1.2, 1.2, 1.2, 1.1; 1.3, 1.5, 1.3, 1.5; 1.17 | 9.1, 7.3, 7.6, 7; 7.8, 9, 7.3, 9.5; 1.13 |
| Scan | 390, 410, 330, 370; 400, 440, 470, 420; 1.13 | 470, 380, 370, 440; 410, 430, 400, 450; 1.02 | 470, 450, 470, 400; 430, 460, 460, 390; 0.97 |
| Unindexed join | 970, 1100, 900, 910; 1100, 990, 1100, 940; 1.11 | 1400, 1000, 850, 940; 1000, 1100, 990, 900; 1.03 | 1300, 1200, 1200, 1100; 1200, 1200, 1100, 1200; 1.00 |
| One-shot commit | | | 7.3, 7.9, 8.2, 8.3; 9.3, 8.8, 7.9, 9; 1.11 |

The cause of the bold ratios is not established. On 60,000 rows, four of the queries execute 8% to 13% fewer instructions than in 0.2.0. An import no longer waits for the automatic
collection, so the benchmark copies a store with 20 segments instead of 11. After that collection, three of those four were faster than in 0.2.0 on a busy machine, and the cycle check was 16% slower.
Two rounds of C after `gc` gave 0.53 ms for showing an issue in the library, and 21 ms for the list and 13 ms for the cycle check on the command line.

## The interfaces

`interfaces.py` ran once at D, on four cores and tmpfs. Its times are medians in milliseconds.

| Measure | 1,000 rows | 1 million rows |
|---|---|---|
| A claim | 2.1 | 2.8 |
| From its start until `watch` has it; Python's `watch` | 3.8; 4.0 | 4.8; 5.9 |
| Until `pull --wait`; Python's `pull`; a lazy one; `serve --follow` | 7.5; 6.1; 6.1; 6.5 | 8.9; 7.1; 6.2; 6.6 |
| The feed of a commit of all rows: `watch`; Python; `export` | 15; 8.9; 5.3 | 3,454; 4,068; 671 |
| The feed of 1,000 or 5,000 commits: `watch`; Python | 32; 19 | 74; 53 |
| 10,000 selects: Python; psycopg through `serve`; `sqlite3` | 278; 2,658; 208 | 213; 2,157; 199 |
| 10,000 inserts | 116; 432; 33 | 117; 296; 18 |
| Fetching all rows | 3.3; 2.7; 1.5 | 1,993; 1,552; 1,061 |
| Clone, with a plain token; a restricted one | 25; 29 | 149; 150 |
| Sync | 3.0; 2.6 | 2.1; 2.2 |
| `diff A..B`; `A...B`; `B...A` | 7.1; 11; 22 | 4.5; 22; 46 |

## Faults of the benchmarks

- **The proxy made 3 ms into 5 to 6 ms,** because Tokio's timers round up. It now has a timer thread. PostgreSQL's write fell from about 12 to 8.6 ms, and the ratio of target 4 rose.
- **Python's queue agents waited for the benchmark's own output lock.** A claim took 17 ms of each thread's 90 ms. Removing the lock raised the rate only from about 1.0 to 1.14 times
  PostgreSQL's, so my guess that it was the bottleneck was wrong. Neither Python nor the command line was profiled further.
- **The query benchmark had stopped working,** since `serve` sends `jsonb` instead of `json`.
- **A comparison of 6 and 16 MiB as the low priority's disk queue** timed out without output, and was not repeated. So did a first run of `interfaces.py`, after 170 s.
