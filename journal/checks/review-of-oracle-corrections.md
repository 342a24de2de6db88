# A second reading of the histories that a correction of the oracle had closed

Seven histories differed between the engine and [the oracles](../decisions/merge-oracle.md#where-the-rules-changed), and five corrections of the oracles ended those differences. The engine did not change.
An oracle that is adjusted until it agrees proves nothing, so a model that had written neither read each history again.

## Method

Each minimized history ran with the rows printed after every step, for both choices of every conflict. The expected rows were derived by hand from the statements and from the original rules of the
executable model, without the oracle. Identical rows have no identity that a user can see, so for them the check is the number of inserts that nobody has reverted, deleted or seen listed as discarded, and the parent of each child.
The two generated histories print commits and no rows. For them, the reading followed the one row that the correction concerns.

## Verdicts

| History | What the authors meant | The engine | Verdict |
|---|---|---|---|
| Hostile 200306 | Six identical inserts, of which two are reverted. One revert meets an automatic move, and another insert has gained a child | `ours` leaves four rows and lists the child. `theirs` leaves its own four rows and the child, and lists the moved copy as kept and our insert as discarded | Right |
| Hostile 201379 | One branch reverts an insert, and another has moved it and given the copy a child | One choice removes both, and the other keeps both. Each lists them | Right. A move yields to a revert only if that affects no user's write |
| Hostile 201175 | Four identical inserts on three branches, one of them reverted, after repeated moves | Three rows | Right |
| Resolutions 210166 | Three contents, with deletes, reverts and a reverted revert. Three, two and three rows should remain | Three, two and three | Right, but see below |
| Hostile 71452 | Late commits delete a link and insert it again with equal values. A published cleanup drops that link | It is dropped without a conflict | Right in its rows. The original rule would stop, because the link has other *writes* than at the publication. No value is lost that the publisher did not drop |
| Generated 3694 | A late update changes a row's content key at version 2, and the next migration overwrites that cell and gives the row its former key | The newer updates stay on the row | Right. The row has the key and the cells that their author saw |
| Generated 6707 | A revert changes a row that the migration drops. The user chooses `ours` at that `migration` conflict | The row is dropped, and the push is accepted | Right. The choice had accepted that row |

No history lost a write without listing it, or put one on another row.

In resolutions 210166, the choice that the history does not take discards two identical rows that had no part in the conflict. They had once had its key, and a choice discards all of the losing side's writes to a key with
their operations, which include the moves. Both are listed. This is the known issue of command seed 2126, which had named only `ours` and one row.

## How much each correction accepts

| Correction | Reach |
|---|---|
| Instances in effect are counted | It now has the engine's design, so it cannot find an error in that design. The checker's tokens still require every insert exactly once |
| A discarded write returns only if a restore names it | It brings the oracle to the written rule, and accepts nothing else |
| A dropped row may have the source and the cells of the publication | The cells include the key and the parents' tokens, so only a row that equals a published one passes |
| A row that regains its key has not moved | It excludes identical rows, whose ordinals are arbitrary |
| An acceptance covers the row's older version | It needs an acceptance that is ordered with every write to the row, and exactly one successor |

A pinned history now prints its commands with `--nocapture`. [Mutations of the engine](restoring-weakened-checks.md#mutations) have since shown what the corrected oracles still detect.
