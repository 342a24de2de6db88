# A budget for the thread that merges all pushes

## Problem

One thread runs the rounds of every database. [Slow pushes](slow-pushes.md) moved known cases off it by estimating their cost
beforehand, and each stress test found a case that the estimate had missed.

| Case | Stall of another database | Why the estimate missed it |
|---|---|---|
| A bulk push beside one other commit, with an fsync of 1 s | 3 s | The last merge makes new trees, which the round synced before it proposed them |
| One row, while a `GROUP BY` over a million rows is staged | 0.7 s | The push is small and not late |
| One late row that a lookup copies to 40,000 rows | Above the script's limit | Its queries were counted, but not the edits and writes of the trees |
| Any push whose leaves are not in the page cache | Its own reads, one after the other | Nothing counted reads |

## Options

| Option | Outcome |
|---|---|
| A thread for each branch | Not built. The fleet has one branch, so its ordinary pushes would still wait |
| A timeout | Not built. A descheduled thread would defer cheap pushes exactly when the machine is busy, and no test could guard it |
| Merge every push on its own thread, and only validate in the round | Not built. Under load the head has always moved, so each push would be merged twice |
| **Count work in the node store** | Kept |

Every query, diff, edit and migration goes through `NodeStore`, so a counter there also bounds the code that is written later. A node
that is loaded counts 1, one that is built 8, and one that is read from the store 24. Scanned rows, differences and index records
count too. A read in the round uses `RWF_NOWAIT`, so the page cache serves it or the round stops. It probes a segment's index
with that call too, because a fault on the mapping cannot be refused. [Cold pushes](cold-pushes.md) has what follows.

An error can be handled on the way up, so the round asks the budget and not the result. It discards the whole batch instead of
bisecting it, which would spend the budget once for each half. The batch's other pushes pay one rehearsal.

**Wrong guess:** I took a unit for 0.5 µs and gave a push 7,000. A push of the fleet's workload counts 320 and takes about 1 ms,
because its nodes are not in the processor's cache. The budget is now 2,048.

## Late pushes

With the first budget, a late push of three commits through two migrations counted 3,300 and stayed in the round, for 6 to 14 ms. All late
pushes are now prepared. The pushes that arrive during one preparation form the next, so twelve of them through a recomputed step take 2.9
times as long as one, against 10.0. A preparation no longer starts with a read barrier or ends with a sync, unless it has trees. A
refusal needs the barrier, and gets it afterwards, outside the queue.

A preparation used to be lost at any late commit, so late pushes waited for each other. It now survives those to tables that no foreign key or
step links to its own. Letting the cheap push go first and repeating the preparation was the simpler option. It would have passed the script, but a
steady flow of late commits would have doubled the cost of each large one and then waited all the same. The fleet's commits all
write the same three tables, so this does nothing for the main job. A late push beside four recomputations of another table takes
11 to 45 ms, where it took 1.9 s.

## The trees of a bulk entry

An entry names the table's tree before and after it, and both contain the commits that were accepted since the preparation.

| Option | Outcome |
|---|---|
| Sync on another thread | Not built. Proposals are ordered, so the later ones would wait anyway |
| Propose before the leader's sync | Not built. After a power loss its log would count for a quorum without the chunks |
| Hold the branch's pushes during a last pass | Kept as the fallback, because it always ends. It stalls the branch for a sync on a quorum |
| **Put the few new chunks in the Raft entry** | Kept. The longest sync of another database fell from 3,008 to 141 ms, on a machine with a load average above 100 |

A follower also synced its store before it acknowledged such an entry, although it had just copied the chunks. It now finds their lease.

## Costs that did not follow the job

Each figure is a ratio of the node's CPU times in one run, on a loaded machine.

| Script | Before | After | Cause |
|---|---|---|---|
| One push of 16 bulk commits, against 16 pushes | 14 times, for 20 | 0.3 times | Each row was evaluated against each commit, and each commit validated against the head. The merge now adopts the last tree of a series |
| A late row that shifts 400,000 ranks, against the migration | 27.5 times | 9.8 times | The query ran twice for each 65,536 changed rows. One external sort replaces the batches |
| The same, without comparing sources if a copy has its source's key | 9.8 times | 4.9, 5.3 and 7.6 times | Four of the remaining evaluations could find nothing |

## Ordinary pushes beside such work

`fleet throughput --rows 1200000 --rate 555 --connections 200 --commits 2`, with three nodes on tmpfs, on 24 cores at a load average of 30 to 40.
Each row is one run of 6,800 pushes. The goal is twice the p99 of the first row.

| Option | p50, ms | p99, ms | p99.9, ms | Maximum, ms |
|---|---|---|---|---|
| None | 4.5 | 9.5 | 14 | 17 |
| `--late-clones 300` | 4.6 | 12 | 18 | 19 |
| `--bulk-rows 100000` | 4.6 | **27** | 50 | 58 |
| `--version 1 --stage` | 6.7 | **32** | 47 | 64 |

The last two miss it, and I have not profiled them. A staged version is propagated in each round, and by the builder of every node again. The three
nodes also share these cores, which a bulk commit fills. One pair of runs on eight busy cores compared the late clones with the earlier code:
the p99 of ordinary pushes fell from 157 to 89 ms, and the median of the late ones rose from 137 to 233 ms.

## What still runs in a round without a bound

- The first round of a leadership propagates the builder's run over the commits that it lacks, normally those of the last 50 ms. The one that begins to
  check pushes against a new build does so for [at most 4,096](cold-rollouts.md#causes), and normally 32.
- Catching a preparation up may read the disk, within a budget of 49,152, and writes the carried chunks to the page cache.
- A follower rebuilds the indexes of a bulk entry while it replays it, so its reads of all databases wait. Pushes do not.
