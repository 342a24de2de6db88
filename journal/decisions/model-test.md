# The model test

**Superseded in part.** The test remains, and [the oracle of the merge rules](merge-oracle.md) replaced the one that it describes.

## The problem

The oracle of the history tests implements the same rules as the engine, so it cannot find a wrong rule, and it runs no
client command. The model test drives real clones and checks only what users did and what they then read.
[Testing](../../docs/internals/testing.md#seeded-tests) lists its properties.

## Each assertion can fail

Each fault was put into a temporary build. Without it, the counted seeds pass.

| Fault | Seeds | Result |
|---|---|---|
| No `migration` conflict for a late commit, as in 0.1.0 | `0..48` | 11 lost writes |
| `reset` and `migrate abort` copy pushed and shared commits, as in 0.1.0 | `0..200` | 1 repeated increment, 2 wrong row counts |
| A hint names `migrate` without `--from-branch`, as in 0.1.0 | `0..48` | 10 stranded clones |
| Writes to one row at two versions always conflict | `0..48` | 6 effects of an unrelated migration |
| Only the writes to one `MAX` cell at two versions conflict | `0..200` | Not found |
| Obsolete conflicts of an old version stop the merge | `0..200` | Not found |

The default 48 seeds therefore find only frequent faults.

## Wrong guesses

- *A restored issue has its note.* No foreign key relates the two tables, so they conflict separately.
- *An uncommitted write that changes no row can be forgotten.* A `MAX` write that a pulled value hid was lost when that
  value was reverted.
- *A leased state is the same for equal entries and versions.* One leased before a retirement left a clone unable to
  migrate.

## Large runs

Seeds `0..13334` are 20,001 histories and take about one CPU second each. A change to the generator renumbers them.

| Run | Seeds | Failed | Did not end |
|---|---|---|---|
| 1 | `0..9000` | 102 | Not counted |
| 2 | `9000..13334` | 35 | 1 |
| 3 | All | 36 | 5 |
| 4 | All | 5 | 5 |
| 5 | All | 2 | 5 |

Each run followed the fixes for the one before. [Undoing writes](undoing-writes.md), [rules across versions](rules-across-versions.md),
[uncommitted changes](uncommitted-changes.md) and [retirement](retirement.md) have the causes.

The five endless histories (6377, 7503, 8545, 8847 and 9661) went unnoticed for three runs, because only reported failures
were counted. A run in batches must also check that each batch ended. A branch had both an undeliverable commit and its graft,
the lookup of an amended commit stopped at the graft, and so a separating commit had no effect and was made again. They pass now.

Several fixes to resolutions made another seed fail, because a side that had been impossible led to new states. Only a whole
run shows that a fix is complete.

## Open failures

The target of 20,000 clean histories was not met. In both remaining seeds an unrelated migration changed the final rows, after a
`moved` conflict had been resolved in opposite ways. Both have [since been fixed](../bugs/fixed/undone-move-loses-updates.md).

| Seed | Effect |
|---|---|
| 6870 | `ours`, `theirs` and `ours` in one merge undo a move and restore it. An increment that lost the first round returns only if the third round's write is at the same version |
| 9102 | One clone retracts two updates in favor of a move, and another then undoes the move. The update that this clone had not pulled returns only with the migration |

## The token model

The first model never updated a key, had one foreign key, and excused all of a losing side's writes to a named row and its comments. A
[second one](../../docs/internals/testing.md#seeded-tests) follows rows by tokens. The parent's token is kept in the test's record and not in a second cell
of the child, because a resolution retracts single cells and would separate the two.

| Commit | Seeds | Failed |
|---|---|---|
| f550863 | `0..400` | 157 |
| b0d921e | `0..400` | 31 |

On f550863, 90 failed property 3, 30 property 1, 14 property 2, 13 property 4 and 10 property 5. None failed property 8.

The first model lost these excuses:

| Excuse | Now |
|---|---|
| A delete and a reinsert in one commit | The insert has a count of its own, so both must merge as what they are |
| No reinserts under a rekey by title | Generated. That migration adds a unique index of the name |
| A delete beneath a newer version's insert | Removed. Seed 46 now fails, because of [an open bug](../bugs/fixed/late-delete-misses-insert-after-rekey.md) |
| All losing writes to a named row and its comments | Comments are excused only with a lost parent, and a foreign key conflict excuses no update of the parent |
| Any write that an earlier resolution had decided | Removed |
| Overruled and reverted writes might stay visible | They must not |
| A refused sync of a branch after a forced retirement | The user follows the hint, and the work must arrive |

## Results at commit 96a49a3e

These seeds of longer runs failed.

| Model | Seeds | Failing | Causes |
|---|---|---|---|
| Token | `0..12000` | 1 | An error of the model |
| Command | `0..3700` | 22 | An unrelated migration changes a conflict or a listing: 17. A false conflict after a forced retirement: 2. A discarded identical row: 1. Errors of the model: 2 |

Each range ran once, and only its failing seeds ran again after their fixes.
