# Testing the fixes of limits

A model that wrote none of them read 560162bc, b16f45ce, 4704327c, 72543113, 5d5f81ba and 46cb5da8, and tested a debug build of 61fb6b2b as separate processes.
The machine was heavily loaded, so only CPU times are given.

## Finds

| Find | State |
|---|---|
| [A branch that follows a conversion of a key gets a deleted row back](../bugs/fixed/following-branch-keeps-deleted-row.md) | Fixed |
| [A revert of eight kept updates shows a value from before the dispute](../bugs/fixed/revert-skips-unrestored-update.md) | Fixed |
| [A late push runs the migration's query for each row](../bugs/fixed/late-push-runs-query-for-each-row.md) | Fixed |
| [A choice of `theirs` makes another clone's update conflict](../bugs/fixed/theirs-leaves-pushed-update-discarded.md) | Fixed |
| A following branch with many edits is refused for an inherited value (`migration/following_branch_refused_for_inherited_row`) | Fixed with the first |
| A following branch is refused for a value that it has merged from `main` (`migration/following_branch_refused_for_merged_row`) | [Fixed later](../bugs/fixed/following-branch-refused-for-merged-row.md) |

The tester wrote these fixes, so nobody has checked them independently.

## Runs without a find

| Run | Size |
|---|---|
| `gc` in a loop beside rekeys and conversions of 120,000 rows, on a shared and a private store, with and without a daemon | 20 versions, 838 collections, 34 killed, 26 paused and 18 aborted commands, 10 killed nodes. Sums, references and root hashes were right |
| Late pushes of 10,800 to 54,000 rows through rekeys and backfills, beside three newer writers, against a model of the rows | 24 pushes. 14 merged. 10 that moved or deleted rows conflicted, as the one tried on the earlier build did |
| Random late commits behind random migrations, with and without padding to a bulk write. A patched build lowered the bulk limit, so this could only give leads | 393 pairs. No padded commit merged where the plain one stopped, or gave other rows. 72 pairs differed in a stop, and in those that were read the padding violated the migration. One further conflict is unexplained |
| Long series of `ours`, then reverts, deletes and stale writers, against the earlier build | 51 histories gave the second find. A rerun after its fix gave the fourth |
| Six simultaneous upgrades of three databases and three branches on three nodes, with a killed or paused leader | 7 rounds, 14 faults. Each fresh clone had the expected rows |
| `fleet demo`, which kills the leader | Two runs. Every promise held |

Not tried: a full disk during a job, the bound on waiting late pushes, a paused compaction, the memory slots, and timing a node's own collection to fall into its build.

## Changed tests

| Test | Verdict |
|---|---|
| `long_backlog_reads_no_writes_to_other_rows` (72543113) | Accepted. It keeps three cases, and the fourth now has writes to the rekeyed table, which is stricter. The new cases of 150 rows cover the untraced path that it covered before. The assertions are the same |
| `store_delays_the_switch_only_while_its_passes_halve` (5d5f81ba) | Accepted. It asserts exact counts, and its name and code cite the new rule. The three counts that rose from 2 to 3 are the one pass with normal priority, and an unbounded wait still fails it. Its first pass changed from 200 s to 64 s without need; by calculation, both give the same counts |
| The scripts, `background_builds.rs` and the fixture of `migrate` | No assertion, seed, size or timeout changed |

Neither replacement adds a stop, so the conditions on stops and hints do not apply.
