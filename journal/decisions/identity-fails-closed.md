# A row's identity is proved through every later key, and after a retirement

## The problem

An independent check, by a model, found four histories in which a write or a reference reached another row with equal root hashes. In each, the guard
ran out of evidence and took that for an unchanged row. [The proof for copies](proving-sources.md) watched only the key that the `INSERT` gave, and
was reached only through lineage that a retirement releases.

## The options

| Option | Why it lost |
|---|---|
| A row without a source in the lineage is never proved | Every write to a table that a common table has filled would conflict with every late commit |
| Keep the lineage after a retirement | It is as large as the table, and releasing it is the purpose of a retirement. Existing stores no longer have it |
| Compare everything that feeds the final key, without candidates | It is safe, but a clone that migrated while lacking one rename would conflict on all users. Only late commits record confirmations |
| **Trace the final key, keep its candidates, and widen the comparison only where evidence ends** | Chosen |

## The decision

The guard compares three kinds of sources, all through the existing proof.

| Kind | When | What must agree |
|---|---|---|
| Untraced | The migration made the row without lineage | The candidates for its final key. If there are several, everything that any later step of the file selects by |
| Inherited | The row may come from such a copy, and the lineage is released or the reference has no origins | Everything that feeds its key through all migrations |
| Looked up | The lineage is released, and the author lacked a commit from before the upgrade | The other rows that feed its key, such as its parent. An update needs this only if its base row has changed |

Late commits have recorded their redirects, which apply to all references once the lineage is released. No stored row, hash or format changes.

## Wrong guesses

- **The report's fix of letting `is_same_row` consult the unconfirmed copies.** An unconfirmed copy is only unproved, so that would have made a
  redirect of every group that loses its least member. Listing the copy under its keys in both runs leaves the decision to the proof.
- **That precise candidates only remove false conflicts.** They prove the row under a primary key, and say nothing about its `UNIQUE` values. The coarse
  rule had hidden that the lineage of a join gives two copies one source. The new generator found that within 400 seeds.

## Limits

Two rows with lineage that collide under `INSERT OR IGNORE` or `REPLACE` are one group, which either member continues. A write follows the key if
a late commit removes the surviving member. The generator reported that in 3 of 1,000 seeds, and now makes one of the two rows a copy without lineage.

A retirement can still [add a conflict](../bugs/open/retirement-gives-false-conflict.md). Nothing was timed.
