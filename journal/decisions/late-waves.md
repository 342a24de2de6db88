# A wave of late pushes

## Problem

After a switch, each clone delivers the commits that it made while the remote refused it. In the run with 34,000 clones at 67fb78ca, 170 s of refusals left about 94,000 such
commits, beside 555 new ones a second. All late pushes to related tables share [one queue of preparations](merge-budget.md#late-pushes). It accepted 200 to 250 pushes a
second through one migration and 70 to 150 through two, so the mean time of a push rose to between 2 and 12 s. The rounds still took 2 to 5 ms, and no chunk came from the disk.

A late commit costs about as much processor time as an ordinary one that is merged alone. More than a third of it is on one thread: the propagation, the difference of the bases
and the tracing of rows. A group then needs 2.5 passes on average, because other commits pass it, and each pass places and compares all commits of the group again.

## Options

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

## What is left

- A pass that only catches up should cost the commits that have passed the group. `catch_up_of_a_preparation_costs_only_the_commits_that_have_passed_it` is expected to fail.
- The tracing of rows and the steps of a propagation could use the thread pool.
- The next group could be prepared on the result of the previous one, instead of after its commit.
- While many pushes are cold, late ones are still rehearsed for their reads, at the cost above. That was not compared with the read-ahead alone.
