# Testing batches and the fixes of the leader

A model that wrote none of them read 3e53503f, 18dbb2ff, ae20da1c, aeb953c2, 78c4e036, 457090e6 and bec3eb58, and tested a debug build of ae20da1c as separate processes, for about 30 minutes.
The earlier build is a release build from before them. The machine was heavily loaded.

## Finds

| Find | State |
|---|---|
| [Each batch of late commits runs a migration again](../bugs/fixed/late-batches-repeat-recomputation.md) | Fixed by the tester, so nobody has checked that fix independently |
| After about 15 alternating choices of `ours` across a migration, a backfilled column keeps the value that it derived from the loser's older write. The winner's earliest updates can only be reverted together, as the refusal says | The column is [fixed](../bugs/fixed/repeated-ours-keeps-derived-column.md). The reverts are [a cost of the bound on amendments](../bugs/fixed/repeated-ours-amends-older-version.md#cost). The earlier build restored the winner's older write each time |

No run lost a write or applied one twice.

## Runs without a find

| Run | Size |
|---|---|
| Pulls and merges of 6,500 commits, with kills, then `reset`, `revert`, `diff`, `show`, pushes and merges of the result, against the earlier build | 2 histories of about 30 commands. In one, a revert in the last batch ends a violation of the first. In a third, `watch` listed each commit once |
| Random pulls, merges, reverts, resets and migrations, on the real build and on a patched one in which each entry is a batch. That could only give leads | 537 pairs of histories had equal outcomes and rows |
| The scripts of `merge` and `migration`, and the rollout fuzzer, on that patched build | No script showed other rows; four timed out at 40 s. Of 104 rollouts, two left a conflict, as on the earlier build, and one generated an invalid migration |
| A series of 40 MB with bulk and late commits on a shared store, beside `gc` in a loop | 3 pulls and a merge, each after a killed attempt |
| `CHECK` constraints at the limits of depth, on the single thread of a batch | 6 forms |
| A backlog of 90 MB with conflicts in its first and last requests, with both policies, also with a revert and with lost replies | 8 histories. In those that finished, the sync or its error listed each discarded write. A long request is not repeated after two closed connections, so some syncs needed several commands |
| Bulk pushes with 5 to 1,001 conflicts, and with cells of 60 kB | 6 pushes |
| Pushes of 1 to 11,000 rows with a policy on one cell, under a staged migration and across its switch, while the leader is killed | 627 commits, 528 syncs with a resolution. The rows and the sum were exact |
| Long disputes across a migration, then reverts, late writes and late reverts, against the earlier build | 14 histories |
| Scripts on the remote that take the next number of two tables under a staged `GROUP BY`, while nodes are killed and paused | 5 runs with 1,529 applied scripts and 32 faults. One also killed 65 clients and switched the version. The numbers had no gap and no duplicate |
| Six idle branches with a checkpoint every five entries, with deleted databases, a lagging node and restarts | 2 runs with 15 collections and 5 installed checkpoints. Each branch kept its rows, and refused a conflicting push |

Not tried: a commit that another copy of the clone has rewritten, a full disk during the batches, and a damaged file of an idle branch.
