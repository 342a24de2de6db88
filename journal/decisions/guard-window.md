# How far back the guard reads

## The problem

The model of the merge rules keeps every commit, and derives each author's row from all writes to its keys. The engine
cannot: a clone holds only the end of the log, and a counter can have millions of writes. The plan argued that a window
from the least prefix of the incoming authors is enough, and called that argument its largest risk.

Logs of 0.1.0 and 0.2.0 add a second problem. They contain states that the new rules refuse, such as two different inserts
that merged by cell. Those logs must go on merging, and `--theirs` must finish on them.

## Rules without row identities

The model compares the sets of inserts that make up two rows. Those inserts usually precede the window. Each rule was
therefore restated as a difference between views, which needs only the writes that some author lacked:

| Model | Engine | Why they are equal |
|---|---|---|
| An update's inserts are among those of the present or a removed row | No key write that was in effect for its author is retracted | An unseen insert or removal already violates rule 2 or rule 4 |
| The removers of each row together had exactly its writes | Of the removals that an update's author lacked, one had the update. None had a retracted one | A later remover's author had a state without conflicts, so the first removers had the update too |
| Equal inserts had the same earlier writes | They had the same writes within the window | An earlier difference would have been a conflict in the log. |
| A late insert joins only the first insert of a key, which needs the whole version | The insert had no base row | An earlier write to the key is checked too, and conflicts first |
| The base row has the same inserts | The key writes on the author's path have the same status | A deeper key counts only if the row above it was not inserted |

So the plan's lookup of `E` for a whole version was not needed. The window grows in two cases:

| Case | Window |
|---|---|
| An incoming commit amends a write, or has missed an amendment | The prefixes of the amending commit and of the newest writes to the key. Retracting one of two removals exposes an update that only it had |
| That changes a status | Also the prefix of the amended commit |

Each extension was switched off in turn. The oracle noticed none in 600 histories of its `resolutions` mix, and [a later generator](merge-oracle.md#testing-the-window) notices most. A fixed history in
[guard.rs](../../crates/history/tests/history/guard.rs) fails without the prefix of the amended commit. Its first version did not: it
ended with a plain delete, which the evaluation cannot combine with an update either. For that reason the prefixes of the newest
key writes only let the conflict name the update. The prefix of the amending commit has only an argument: a confirmation is a
newest commit of its cell, and its author may have missed the retraction of another write to it. A second read, from the
prefixes of all key writes that the first had found, was never needed and is gone.

A key change over a changed base row reads the version's writes to that key, to learn whether it moved the base row.

## Old logs

| Option | Outcome |
|---|---|
| Check only pairs with an incoming member | Rejected on paper. A retraction can expose a violation between two logged writes |
| Also count every incoming amendment of the key as a member | Rejected on paper. `--theirs` confirms the winner, so an old violation would return and the sync could not finish |
| Keep the old rules for old writes | Rejected. That is a second engine |
| Report a violation only if no merged state had its witnesses with their present status | Chosen |

The merged states are the log, the incoming log entries, the commits of 0.1.0 and the resolving writes of the key. A
history of the new rules has no such state, so the test changes none of its results if the witnesses are complete. That condition
is the weak point of this design: five of the faults below were a violation that counted as accepted. The test runs only after a
rule has failed.

A resolving write of an older version must not count. `resolve --sql` on a late cell would otherwise accept a newer
version's delete of that row, and lose the write that it has just made.

## Where the engine differs from the first model

| Case | Engine | Reason |
|---|---|---|
| A delete of a row that the base has lost without a write to its path | Merges | 0.2.0 merges it, and the row is absent either way |
| A delete of a row whose computed cell has changed | Conflicts, unless the cell is a sum or a reference of a copied row | The model has no cell that is computed from a dropped column or table. A late write to one would vanish with the row |
| A revert of a `MAX` write that a newer version has superseded | Merges | It does within one version |
| An update of a converted reference whose old parent got another key | Conflicts, as in 0.2.0 | The evaluation cannot tell that from a late write to the column that the reference was computed from |

## What the tests found

- The first version joined equal inserts without comparing their parents, on the guess that rule 5 would catch them. It
  checks only the newest write of a reference, so an update of one insert passed to the child of another parent.
- The exception for sums took a path of one key as proof that the row was a copy. A `GROUP BY` row behind a second
  migration has such a path too (hostile seed 496). Asking the lineage did not help, because it calls a table unchanged
  if a migration only inserts rows without a source. The rule now looks the source up in the older rows.
- The first witnesses had only the retracted writes of the row's own version. A late increment and a late delete merged
  with a newer delete. When a choice retracted the late delete, the log seemed to have accepted the increment together with
  the newer delete, which lost it (hostile seed 2472). The retracted writes to the older keys are now witnesses too.
- A log entry counted as having merged a commit of which it had only the graft, so two `KEEP` inserts became one row.
- The path took a copied column from the migration's text, which names two for a union. A delete of one part then merged
  with late writes that had changed its cell and changed it back. The lineage of the row names one.
- Two attempts to extend that acceptance to moved rows hid real conflicts. One compared with the runs of the
  branch before the merge, which replay leaves behind (19 of 2,000 generated histories). The other took a log entry's base for
  the merged one although the branch had not reached that version.
- The same happened if a late update had made the migration drop the row, and was then retracted (generated seeds 217 and
  1754). A state now accepts a violation with an older version only if its base had the row too.
- The model let two equal reinserts become one row, which needed a third extension of the window. A model tester saved one
  row in two clones by a delete and an insert, and its unchanged `SUM` cell doubled. Two reinserts now conflict.
- A late change of a backfilled count was added to a row that had been deleted and inserted again. The old rules gave −1.
- The rules are not invariant under an unrelated migration. 104 of 1,000 histories of
  [that test](../../crates/history/tests/history/unrelated_migration.rs) differed. In all of them both sides had inserted or
  deleted the row. One version's conflict is no longer resolved by a later version's delete, and a late delete of a
  deleted row no longer conflicts with a newer insert. The test now ends a history at such a conflict. With 6,000 seeds,
  7 more differ: a revert is a newest commit of a cell only at its own version, so it disputes less across versions.

## Lookups

These are the lookups and records of one merge on a complete timeline, from
[guard_cost.rs](../../crates/history/tests/history/guard_cost.rs). The pushes have missed 20 updates of row 1. The old
figures are those of the same test with the guard off.

| Merge | Old rules | Guard |
|---|---|---|
| Any push on the tip | 0, 0 | 0, 0 |
| Update of a cell of row 1 | 9, 20 | 8, 20 |
| Increment of row 1, insert, new child | 7, 0 | 7, 0 |
| Delete with a cascade | 11, 0 | 11, 0 |
| Key change | 10, 0 | 10, 0 |
| Revert of an increment after 2 earlier ones | 33, 14 | 18, 8 |
| The same after 200 | More | 18, 8 |

The guard works on the writes that the evaluation has read anyway. A resolution reads equally many records after 3 and
after 300 unrelated commits. Its lookups grow by up to 70%, because the search for an amended commit doubles its range.
Searching the whole index at once would make that constant, but would probe every partition for a recent commit.

## A stop that was tried and left out

An unattended `ours` can discard the other side's insert or new child because our side has changed a key, and it only lists
that. One rule made it stop if such a write meets a key change of the winner, or if a losing key change only depends on a
discarded write. Nine of the thirteen scripts of that kind then stopped. The rule cannot see an uncommitted key change, which
belongs to a later stage of the merge. It also stopped several other histories, and those were not all examined.
Commit 9c750f4b has it, with a narrower test of dependent key changes that was never built, and 86198b67 removes it.
