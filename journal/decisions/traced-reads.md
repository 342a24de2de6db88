# Cutting the round trips of lazy clones

## Problem

With path requests and single lookups of history records, point reads took one request. Everything else was sequential. A log of each request with its call
stack, at 300,000 rows, showed where:

| Operation | Requests before | With traces |
|---|---|---|
| Claim of three statements, with its push | 4 | 3, and 2 once scripts were traced at their first miss |
| Join of 50 issues with their blockers | 240 | 2 |
| Sync with a conflict | 27 | 9 |
| Two upgrades with ten pending commits | 296 | 13 |

At a round trip of 30 ms, that upgrade took 10.6 s. The guess had been that chunks would dominate. About 240 of the 296 requests were lookups of history records, because
a late commit looks back to the start of its version for each row.

## Options

| Option | Result |
|---|---|
| Read the log instead of the index | Its cost follows the fleet's writes, 412 bytes a commit since the start of the version. Kept as a fallback |
| Merge with every unknown answer taken as empty, fetch the collected lookups, and repeat | Not built. It runs the engine on false input, and leaves about 45 requests for chunks |
| Run each row on its own thread, and batch the misses | Not built. The placement of commits and the propagation stay sequential |
| **The node repeats the work and sends what it read** | Chosen. The engine is unchanged, and a trace only fills a cache, so it cannot change an answer |

The node edits trees with deltas, as a clone does, so it reads no index path that the clone would not. If the next entry is an upgrade, it also merges the commits
after that entry, which reads what the clone's propagation needs.

A merge of 6,000 rows is too large for a trace, and took 1,163 requests. It now fetches its rows in batches. After 16 single lookups, it reads the log once that costs less
than its round trips so far. A test requires fewer than 100 requests.

The price is disclosure. The remote sees the text of statements that miss, and uncommitted changes during a merge. A statement that names a local table is never sent.

## Measurements

`fleet sandboxes` runs each command as a process, with TLS, through a proxy that adds 30 ms. It does not model bandwidth or TCP's slow start. Round trips include the two of each
connection's handshakes.

These counts are from 500 sandboxes at 240,000 rows, through two upgrades.

| Step | Round trips, p50 and p99 | kB, p50 and p99 |
|---|---|---|
| Empty directory until an acknowledged claim | 11 and 29 | 39 and 113 |
| Commit of 2 to 5 rows | 6 and 7 | 31 and 57 |
| Sync | 3 and 3 | 6 and 33 |
| Upgrade until ten pending commits are acknowledged | 10 and 19 | 676 and 1,236 |

A sync is one request. Its other two round trips are handshakes, which only a process that keeps the connection could save.

DoltLite 0.51.3, with 6 million rows and the same proxy, took 2.99 s, 86 round trips and 3.0 MB from an empty directory to a pushed claim (the median of ten; the fastest took 2.89 s). It ran
alone, in process and without TLS: `benchmarks/peer_sync.py --phases load sandbox`.

## What failed

The first proxy had four threads for each connection. At about 200 connections a second, clients reported silent nodes for more than 10 s, and three benchmark runs were lost. The nodes were
suspected first, but their stacks showed every thread idle. With the proxy on four shared threads, the same load passed.

The first design had the clone name its roots to find the part of its log that the remote has. Only a remote records a token for a commit, so the entries show that by themselves.

## Latency

These are three runs of `fleet sandboxes --rate 60000 --lifetime 20` at 9975c467, with seeds 1 to 3, on one idle machine with 32 AMD EPYC cores. Each has 6 million rows, three nodes and
2,000 sandboxes, of which about 330 are alive at a time, and passes two upgrades. The third also kills the leader. Every answer was right.

| Step, ms | Samples | p50 | p99 | Maximum |
|---|---|---|---|---|
| Empty directory until an acknowledged claim | 2,000 | 427, 439, 454 | 1,035, 1,696, 1,678 | 1,623, 2,829, 2,671 |
| Commit of 2 to 5 rows | 8,000 | 175, 176, 177 | 269, 599, 434 | 840, 1,096, 790 |
| Sync | About 7,350 | 111, 111, 112 | 758, 926, 1,418 | 1,299, 1,902, 1,739 |
| Upgrade until ten pending commits are acknowledged | About 650 | 522, 969, 459 | 1,659, 2,485, 3,206 | 1,774, 2,590, 3,367 |

The medians are mostly round trips, and the start's p99 of 66 to 166 kB is far below its target of 2 MB. The p99 of the start and of the upgrade miss their target of 1 s. The p99 of a sync has only
three or four round trips, so its tail is not the network. It was not profiled; the nodes build the migrations on the same cores and disk as the sandboxes, which is the first thing to rule out.
