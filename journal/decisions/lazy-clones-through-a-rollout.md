# Lazy clones through a rollout

## Problem

`fleet sandboxes` had a p99 of 1.0 to 1.7 s from an empty directory to a claim, and of 1.1 to 3.2 s for an upgrade, against targets of 1 s. The tails had only a few more
round trips than the medians, and [had not been profiled](traced-reads.md#latency). The guess was that the nodes' rekey took the sandboxes' cores.

## Method

`--timing` now divides each sample into computing, waiting for a core and waiting for the remote. Nearly all of the tail waited for the remote, and it began **after** the switch,
when the rekey had ended. So the guess was wrong. Temporary log lines then timed each root, trace and push on the nodes, and printed the call stack of each request.

All runs have a round trip of 30 ms, TLS and tmpfs. Three nodes and all sandboxes share eight reserved cores of a virtual machine whose other cores were busy. The benchmark's administrator
now computes the rekey before the run, so these figures do not compare with earlier ones.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Concurrent syncs each wrote the newest root. Successive roots share their unwritten nodes, which are marked only when a write ends | One root was written up to eight times at once. A write took 0.5 ms before the upgrade, and a mean of 110 to 280 ms after it, when late commits had made many nodes. Slower writes overlap more | One such write at a time. A waiter then takes the newest state, so a write serves all commits since the last |
| A new clone did not know the leader | In two cases of three its first push was redirected, and needed a second connection: three round trips | A reply with a root names the leader |
| The trace of a script ended before its commit | After a migration, a commit reads the base and the lineage of its rows. That took up to four requests, which were 60% of the leader's fetches | The node also records the changeset |
| Each trace started a thread, and scripts queued behind merges | A script's trace took 2 ms and waited 30 ms | Traces run on the blocking threads, with a limit for each kind |

The missing reads of a commit were invisible at version 1, and in a clone that had made a commit before, because the base rarely changes. The first request log therefore showed nothing.

## Results

`fleet sandboxes --rows 1200000 --sandboxes 400 --rate 36000 --lifetime 12 --kill-leader` has 1.8 times the rate of the sandbox fleet, and saturates the cores during an upgrade. Each cell has p50 and p99 in ms.
Every answer was right.

| Build | Run | First claim | Its round trips, p50 | Commit | Sync | Upgrade |
|---|---|---|---|---|---|---|
| Before | 1 | 679; 1,773 | 17 | 194; 905 | 74; 1,290 | 2,328; 4,775 |
| With the first two changes | 1 | 409; 1,026 | 14 | 149; 506 | 48; 206 | 936; 1,370 |
| | 2 | 416; 1,219 | 14 | 155; 634 | 51; 281 | 1,281; 1,910 |
| With all four | 1 | 391; 1,602 | 11 | 68; 564 | 62; 649 | 2,351; 3,609 |
| | 2 | 306; 936 | 11 | 48; 288 | 46; 297 | 1,275; 1,756 |

The runs of one build differ by up to two times, so only the counts and the medians separate the changes. The single write cut the time in the newest roots on the leader from 193 s to 2 s. The leader's address saves
three round trips of the first claim, and the traced commit three more, and two of each commit. The fourth change was not measured by itself. The count of 11 includes three of the connection that the daemon opens in the background.

At the fleet's own rate, with `--sandboxes 300 --rate 20000 --lifetime 20` and no kill, one run gave these figures.

| Step | Samples | p50, ms | p99, ms | Round trips, p50 | kB, p99 |
|---|---|---|---|---|---|
| Empty directory until an acknowledged claim | 300 | 295 | 458 | 11 | 46 |
| Commit of 2 to 5 rows | 1,200 | 46 | 77 | 1 | 53 |
| Sync | 993 | 44 | 64 | 1 | 8 |
| Upgrade until ten pending commits are acknowledged | 207 | 464 | 614 | 8 | 774 |

## What is left

**Three times the fleet's rate overloads eight shared cores.** That is 67 upgrades a second. With 6 million rows and a killed leader, upgrades took a median of 36 s before these changes and 26 s after them. Of 2,000 sandboxes,
149 and then 46 failed with `unavailable` or a timeout, so those runs were not checked. A profile of the overload gave 61% of the cores to the sandboxes and the driver, and showed no hot function in the nodes.
With the nodes alone on the eight cores and 3 million rows, no command failed and every answer was right, but upgrades took 12 s. The sandboxes and their proxies then shared cores with a load of 200, so that run does not show
whether the nodes are the limit. [Separate machines](../checks/sandbox-fleet.md) showed that they are not: at that rate, with 6 million rows, no command failed and the p99 of an upgrade was 558 ms.

A first claim needs two handshakes and four requests, or eight round trips, where one connection and three requests would do. `clone` asks for the database's status before its root, and the claim starts before the daemon's connection is open. An upgrade
fetches the root before the migration three times. Each of these costs 30 to 60 ms, and none was changed.
