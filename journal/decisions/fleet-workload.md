# Conflicts and a load machine for `fleet`

## Problem

The sync percentiles of 0.1.0 left out conflicts and the syncs that were due during a clone's upgrade, which are the slowest
ones. They also needed 100 stores on a few machines, so hosts competed for disks that they would not share in a deployment.

## Conflicts that a checker can predict

A schedule is open-loop and hosts do not communicate. A refusal, a delay or a kill can change which writer syncs second.

| Option | Outcome |
|---|---|
| One writer keeps changing a cell, and any other write to it conflicts | Not built. Each `ours` would conflict with that writer's next commit, which measures contention and not one conflict |
| A policy for each sync, and the winner inferred from the records | Not built. A refused clone delivers several contested writes with one policy, and a killed sync leaves the winner unknown |
| A fixed policy for each agent, and pairs with opposite policies | Chosen. The writer that uses `ours` wins in every order, so the statement can be `max(description, rank)` and the SQLite replay is unchanged |

A policy hides false conflicts, so a sync may resolve no more conflicts than it has contested writes. The first writer is chosen
among clones that the schedule has at the remote's version. In short runs with 8 to 12 clones on a saturated machine, 5 to 8% of
the samples had a conflict and not 10%: few clones often lack such a writer. With 300 clones a test requires 9.5 to 10.5% in the plan.

The check for missed conflicts failed in one fault schedule of 14. A sync can resolve a conflict locally and
then be refused because the remote has just switched. Its error did not report the resolution, and neither did a later sync. The
check allowed that for a while, which hid a [bug of the product](../bugs/fixed/failed-sync-hides-resolution.md). The error now reports the resolution.

## The rest of the fleet

| Option | Outcome |
|---|---|
| Real clones that push ten commits at a time | Kept for one machine, since it works with any binary. It has few concurrent clones, almost no late commits and no subscriptions |
| The in-memory copy of `fleet throughput` | It needs 11 GB, and a download of each version during the run |
| A store on disk | Not built. It would run every migration, and its stalls would stall the load |
| Chunks fetched on demand | Not built. The nodes would serve reads that no real clone makes |
| A small database for each clone, with only the rows that it writes | Chosen |

A changeset holds the previous cells and a digest of the migrated row. Both are right for any parent entry if nobody else writes
the row. The price is that simulated clones never merge concurrent writes to one cell, so the leader does somewhat less work than
in the real fleet.

Creating 3,196 clones for 400 seconds at 2 million syncs an hour and 60 million rows took 21 CPU seconds and 0.49 GB. A run of 60
seconds at that rate, with 240,000 rows, TLS and 94 long polls, took 137 CPU seconds and 0.74 GB, and wrote 0.6 MB of records.
Both used the development profile. Every check passed, also with the simulator built on the libraries of 0.1.0 against that release.

## Root hashes

The checker took roots from `status`, after sampled syncs and after every `migrate`. Once hosts build trees lazily, `status`
must either repeat an entry's root, which checks nothing, or build trees, which disturbs the measurement. So measured runs call it
only at their end or after a failed `migrate`, and checked runs take every root from `verify`.
