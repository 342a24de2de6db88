# A wave of late pushes

## Problem

After a switch, each clone delivers the commits that it made while the remote refused it. In the run with 34,000 clones at 67fb78ca, 170 s of refusals left about 94,000 such
commits, beside 555 new ones a second. All late pushes to related tables share [one queue of preparations](merge-budget.md#late-pushes). It accepted 200 to 250 pushes a
second through one migration and 70 to 150 through two, so the mean time of a push rose to between 2 and 12 s. The rounds still took 2 to 5 ms, and no chunk came from the disk.

A late commit cost about as much processor time as an ordinary one that is merged alone. More than a third of it was on one thread: the propagation, the difference of the bases
and the tracing of rows. A group then needed 2.5 passes on average, because other commits passed it, and each pass placed and compared all commits of the group again.

## Merging late pushes in rounds

**Wrong guess:** I took those repeated passes for the whole problem, and merged cheap late pushes in rounds whenever a quarter of all pushes were late. A rehearsal showed that a push was cheap.
One pair of rollouts with 17,000 simulated clones, with all processes on 8 saturated cores, seemed to confirm it: the p99 fell from 32 to 22 s. The counters of the run above
then made me doubt it, because its pushes had about four commits each, by the workload's rates, and a quarter of them exceeded a rehearsal's budget.

`fleet throughput --rows 500000 --rate 200 --clones 1500 --connections 300 --commits 3 --late-clones 1200 --late-commits 4` offers 640 late commits a second through two migrations. These
are single runs on tmpfs, one after the other, on 8 cores that other work slowed to about a third.

| Option | Late p50 | Late p99 | Ordinary p50 | Ordinary p99 | Leader's CPU time for a push |
|---|---|---|---|---|---|
| **One queue** | 1.5 s | 2.5 s | 21 ms | 85 ms | 4.9 ms |
| Rounds (902bb1be and 87dcf507) | 9.1 s | 14.5 s | 2.9 s | 9.4 s | 7.5 ms |
| Rounds with at most 49,152 units of late work (5beb4345) | 13.8 s | 20.6 s | 184 ms | 6.6 s | 8.0 ms |

A rehearsal merges each push alone, which costs more than its share of a group, and 64 of them at once starve the thread of the rounds. With the bound, a batch had about five
pushes, too few for the thread pool. c698ac09 removed both designs.

## Why passes grew with the backfill

On [separate machines](../checks/ten-times-the-fleet-on-separate-machines.md) a pass took 5 to 18 ms through the rekey, and 100 to 235 ms later. **Wrong guess:** I looked for a step of the backfill whose cost
follows the table. No profile has one: propagating it takes 22 µs a commit, against 60 for the rekey. I profiled at most 2.4 million rows, though.

The counters of that run show a queue that tipped over. Passes already filled 60% of its time before the staging, and it stood still for each replication besides. The time of all passes for one push
then rose from 3.1 to 7.8 ms. The rest of the factor is the size of the groups, which grew to their bound. A profile of a rollout with 3,000 simulated clones and four real ones shows what a push paid for:

| Share of the preparing thread | Work | It grows with |
|---|---|---|
| 24% | The check of references in a catch-up read the writes to every parent that others had edited meanwhile, at each version | The lag, and the commits since the switch |
| 15% | The same check in the first pass read the children and the path of each edited parent, once for each foreign key | The group, and the number of versions |
| 6% | A catch-up compared the whole prepared head with the current one, twice | The group |

The first two begin only when a commit since the switch has deleted or amended a row of the parent table, as one resolved conflict does. `fleet throughput` has no conflicts, and so never showed them.

## Changes

Two workloads ran on tmpfs, with three nodes and the load on 8 reserved cores. Other work changed those cores' speed by a quarter between runs. One build could turn each change off, and timed the stages of each
pass. Each figure is one of three alternating runs, and all runs passed their checks. Times are in µs for each late commit.

| Workload | Options of `fleet` |
|---|---|
| Wave | `throughput --rows 600000 --rate 555 --clones 1110 --connections 100 --commits 3 --late-clones 1800 --late-commits 4`, which offers 3,600 late commits a second through two migrations |
| Rollout | `--rows 600000 --clones 6 --stores 1 --rate 10000 --simulated-clones 2500 --background-rate 4500000 --duration 28 --build-time 5`, with seeds 21 to 23 |

| Change | Measure | Without | With |
|---|---|---|---|
| A catch-up updates the prepared effects, searches only the new end of the log, and checks only writes that can change a reference (24dc771d) | Rollout, catch-up passes | 187, 173, 163 | 105, 107, 148 |
| | Wave, the round | 47, 45, 48 | 34, 36, 36 |
| | Work units for a group of 100 | 1,313 | Less than twice those for one push |
| Edited parents that keep their key are not checked (24b9bea2) | Work units above those without a delete, for 200 parents | 602 | Under 100 |
| | Rollout, merging the head of version 2 | 88, 82, 87 | 91, 84, 117 |
| A plan is found by its record's key (ee606f7a), a difference is listed in one pass (a4f1d820), and a diff skips runs (5f53f1b4); timed only together | Wave, the differences of both bases | 26, 27, 25 | 18, 19, 18 |
| The next group starts on the speculative head (500ec139) | Wave on 16 cores, the queue's idle time; the other changes were off too | 6 to 7% | 2 to 3% |
| | A rollout at 555 commits a second with round trips of 10 ms, p99 of simulated syncs | 77, 65, 75 ms | 68, 76, 64 ms |
| Rows that can move are traced on the pool (974fb774, 473d64ac) | Wave, tracing through the rekey | 45, 48, 52 | 32, 26, 35 |
| Consequences are checked beside the merge of the head (e571cf91) | Wave, both of those at both versions | 151, 147, 149 | 102, 81, 118 |
| **All, as of e571cf91** | Wave on 16 cores, commits a second | 1,644; 2,091; 1,698 | 2,972; 1,955; 2,243 |
| **All** | Rollout, p99 of simulated syncs | 1.8, 1.1, 3.0 s | 1.2, 1.4, 2.4 s |
| **All** | 550 late commits a second beside 555 ordinary ones, late p99 | 40, 34, 65 ms | 41, 46, 44 ms |
| | The same, ordinary p99 | 8.1, 7.4, 11.2 ms | 9.4, 9.9, 9.3 ms |

The last three rows show no gain. The rollout fills all 8 cores, and at 550 a second the queue of this machine was never the limit. The check of parents saved no time there either, probably
because it now runs beside the check of consequences; it stays for its count and for the profile above.

The speculative head has a cost: with slow replication and a short queue, groups are half as large. That gave 1.8 times the late entries, and about 30% more time in passes.

A catch-up now gives the entry of a merge without a preparation. It used to store a table's effect as two trees if the difference was large. That changed 134 effects in the simulation, whose
threshold is tiny. An assertion showed all others to be equal. The history of seed 69 goes on differently after such an entry, and has one more excused conflict for an amended row.

### What failed

| Attempt | Result |
|---|---|
| A large group was submitted with a lag of a quarter of its size, to save passes (673e1232, removed by 97bb5f09) | 2,077, 1,920 and 2,110 commits a second, against 2,282, 2,125 and 1,986 without it. Its round took 35 µs a commit instead of 27, which ordinary pushes wait for |
| All rows were traced on the pool (974fb774, narrowed by 473d64ac) | Tracing through the backfill rose from 7 to between 10 and 20 µs, which cancelled the gain. Dividing work among sleeping threads of a virtual machine costs about a millisecond |

## What is left

Late commits reach about 2,200 a second, and ordinary ones 4,000. A late commit through two migrations edits three heads and two runs, one after the other, because each is the input of the next:

| Head 1 | Rekey: propagation, difference, tracing | Head 2 | Backfill: the same | Head 3 | Placing and encoding | Catch-up | Round |
|---|---|---|---|---|---|---|---|
| 104 | 63, 9, 32 | 53 | 21, 7, 7 | 49 | 38 | 43 | 30 |

No stage has a quarter of the time. The rest needs a pipeline, in which the next group enters version 1 while the previous one is at version 2. I did not build it: that group's commits have no final
positions yet, which every lookup of the guards uses.

- When other processes take the cores, the stages on the pool suffer most. At a load average above 100, the head of version 2 took 8 times as long as in the wave, and the serial propagation 1.4 times.
- A catch-up still encodes and indexes the whole group. For each new child that others have written, it can still read its parent's writes since the switch.
- While many pushes are cold, late ones are still rehearsed for their reads. That was not compared with the read-ahead alone.
