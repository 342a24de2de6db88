# One set of rules within and across versions

**Superseded in part.** [The guard](merge-guard.md) replaced the cases of resolutions and reverts, and its rules apply to each schema version.

## The problem

A row that a migration only copies must merge as if there were no migration. The [model test](model-test.md) found
exceptions in about 35 of 9,000 seeds, at 2 CPU seconds a seed. The oracle has the engine's rules, so it found none.

A [smaller test](../../crates/history/tests/history/unrelated_migration.rs) lets three authors write, delete, revert and
resolve one row in memory, with and without a migration. About one history in eleven differed.

```sh
ANABRANCH_SEED_COUNT=15000 cargo test -p anabranch-history unrelated_migration
```

## Causes

| Cause | Change | Differing histories after it |
|---|---|---|
| | None | 449 of 5,000 |
| Across versions, existence was judged by comparing base rows. An equal base hid a late update that lost under `MAX`, and a second delete under a reinsert | Judge by the writes to the key at all versions. Compare values only where no write explains them | 68 of 3,000 |
| A reinserted counter gained the change of its base, so a late reinsert subtracted the deleted row's count | It gains only the concurrent inserts | 227 of 15,000 |
| After retracting a reinsert at one version, a resolution retracted the loser's updates from before the delete too | Retract only the writes that follow the retracted one | 223 of 15,000 |
| A later write can end a conflict, but an old version is merged without it. Only deletes made a conflict obsolete, and not in `revert` | Reinserts and equal updates do too, also in `revert` | 3 of 15,000 |
| Within one version, a later update hid that a restored increment was concurrent with a delete and a reinsert | That is a conflict too | 2 of 15,000 |
| A provisional write confirmed every delete, so reverting a redundant one conflicted (seed 10513). And the search for agreeing writes began at the reverted delete, so it missed the update which that delete had hidden (seed 4124) | Confirm only the required deletes. Read back to what the newest writes did not see | 0 of 15,000 |

## Opposite resolutions

That test has no branch merges, so only the model test found these two causes.

A branch merge confirms the winning write, but it left out one from before the version of the conflict. A concurrent
retraction of that write then merged without a conflict, and both sides' writes were lost.

| Option | Outcome |
|---|---|
| Leave it out, so that the clone need not hold the older version | Rejected for that loss |
| Record the confirmation at the newer version | Not built. It needs a merge rule of its own |
| Confirm the write at its version | Chosen. The merge may have to fetch that version, as it does for the opposite choice |

The first attempt failed if the version had been retired since the clone's last pull. Nobody can retract such a write,
so its confirmation is now omitted. So is one that would pass through an irreproducible migration.

Opposite resolutions of an update and a newer delete first meet as a cell conflict at the update's version. Choosing the
delete's side retracted the update, but left the delete retracted too. The choice now also restores that delete.

## Options for conflicts that a later write ends

None of the rejected ones was built.

| Option | Outcome |
|---|---|
| Make two reinserts conflict within one version too | Rejected. It is a false conflict, and 0.1.0 merged them |
| Let an insert win against a concurrent delete | Rejected. A delete would be lost without a conflict |
| Let the merge of an old version read newer writes | Rejected. A retraction at the newer version would have to merge the old one again, which a clone does not hold |
| A provisional write at the old version, which newer versions do not inherit | Chosen. `push` alone still reports such a conflict; `sync` resolves it |

## Wrong guesses

- *An unchanged base row means that nothing happened to it.*
- *Cells can carry the history of their row.* A deleted row has no cells, and neither has a row of a table of keys.
- *An older write that a newer one did not see is concurrent with it.* A resolution at the old version descends from the
  newer write. Only a value that it changes counts.
- *An older update that a reinsert did not see is concurrent with the delete.* A resolution at the old version can follow
  the delete. Reporting the delete's conflict before the old version's was tried, but that cannot reach across a rekey.

## Open

The test has no constraints, which are still checked at each version. A foreign key conflict is obsolete if the child
is deleted or the parent is inserted again. A violation that only a newer version corrects is
[still reported](../bugs/open/corrected-violation.md).

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| What the migration does | How the late change merges |
|---|---|
| Copies the cell, also under another name, key or table | As if there were no migration |
| Computes the cell, copies it without lineage, or changes its type or rule | As a write that read the column and has no time: `MAX`, `MIN` and `SUM` apply, and anything else conflicts if the computed value changed. If the row has lineage, an update of a reference also conflicts if that value is unchanged |
| Drops the column | No effect. If no migration reads the column, concurrent updates of it do not conflict |
| Drops the written row, or removes or rekeys other rows because of it | A `migration` conflict |
| Derives the key from a changed column | The row moves. A concurrent write or delete of it at any newer version is a `moved` conflict |
| Keeps the row, which the late commit deletes and inserts again | A concurrent newer delete conflicts, also if the new row gets another key |
| Keeps identical rows (`ON DUPLICATE KEEP`) | Removing or changing one of them can give the others new ordinals |
| Keeps identical rows that two clones inserted, and both clones then delete their row | The deletes can name one key, which is a `moved` conflict. Choose a side and repeat the other delete |
| Would fail on the changed rows | A `migration` conflict at the old version |

A cell that a migration only copies merges with late changes as if there were no migration, even
if its row has another key or is in another table. A cell is *computed* if any statement assigns its
column, if its type or merge rule changes, or if an `INSERT` takes it from anything but a plain
column of the source table. Lineage records which old rows each
moved row is a copy of. It exists only for steps that change keys or copy rows.
