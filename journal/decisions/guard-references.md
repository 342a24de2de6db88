# The guard for references and late commits

## Problem

A reference must lead to the row that its author meant. Release 0.2.0 checked that with one rule for each way in which a value can pass to another
row: key updates, undone key updates, reinserts, replaced inserts, UNIQUE values, parents without a primary key, keys acquired at an older version and
keys of twice deleted rows. They had 2,150 lines. They compared cell values to guess whether two rows were one, and two limits of 131,072 writes changed their
result silently. Four scripts in which a child or a write passed to another row were still open.

## Decision

One comparison replaces them (`merge/guard/path.rs`). It follows a key back through key changes and migrations twice: in the author's view, from the recorded
parent and its origins, and in the merged state, from the present parent and the lineage. The rows are the same if both walks end at the same insert, or at
the same key from before the author's prefix. With the rule itself and the conservative rules below, the replacement has about 1,500 lines, so it is not much
shorter. The gain is that it has no case for a kind of history.

Three observations keep the lookups local:

- **A migrated reference needs no older author.** The version before has passed the same check, so the reference means the base row with its value. Only the parent's
  writes at the checked version matter. This also admits migrations that give children other parents on purpose, which a comparison with the recorded parent would refuse.
- **A reference from before the window was valid at its start.** If its parent is unchanged since then, its author is not looked up. Otherwise the search extends to the start of the version.
- **A primary key passes to another row only after a removal or an amendment.** The filters `I` and `F` exclude whole tables, and `E` and `A` single keys.

| Not recorded | Rule |
|---|---|
| The parent, in a bulk write or an old commit | Any difference in the key or the referenced cells on the present parent's path conflicts, except a key change that keeps those cells |
| The children of a parent that an old commit or `--sql` replaced | They belong to the new row if that commit had the child and the parent as they are now |
| The exact source among identical rows | It is the source with the same rank in the order of keys. The plan's rule, any change of any identical row, would stop each late insert of one |
| Lineage behind a retirement | The recorded origins must be unchanged. Without origins, any unseen removal or update of a key input in a source table conflicts |
| The source of a ranked copy | [Its own entry](../bugs/fixed/copy-passes-without-redirect.md) |

## Options that were rejected

None of these was built.

- **The conservative rule alone**, without recorded parents. A key that a migration computes has no listed inputs, so each late update of a selecting column would conflict with every new child.
- **Deleting the redirects (`T`).** They are the only evidence for copies without lineage and for positional keys. A rule on the set of commits alone, that any unseen write to a source table conflicts,
  would stop late edits that `late_query_shapes` requires to merge. Only the redirects of twice deleted rows were removed, since the model merges that history.
- **Causes for `moved` conflicts.** The resolution finds them by trials on the row's path, which keeps unrelated updates of the source. A listed cause would be discarded whether or not it mattered.

## Counterexamples

The oracle or a model tester found each of these in the first version.

| History | Mistake |
|---|---|
| A parent is reinserted within one commit (hostile seed 65) | The walk took a reinsert for a first insert, which joins the former row |
| A branch reverts a child with its parent and reuses the key, and a resolution restores only the child (459) | A merged log had both commits, which counted as accepted. It must have had each write with its present status |
| 100 key swaps of one parent | The walk read both keys again at each step: 10,400 records, where the test allows 1,000 |
| Two clones update different columns of one foreign key | The model has no such key. Each write looked valid, and the result was a third parent. Now one author must have written the whole result |
| A cascade meets an assignment under `MERGE LATEST` | Only the winning value's author was checked. An action now never wins against an assignment |

## Cost

[The table of lookups](guard-window.md#lookups) has the counts for whole pushes, including a new child. A serial push needs none. A foreign key with several
columns or a merge rule adds the lookups of one row for each update of it. A push that may have missed a late commit adds one lookup of `F`, and compiles the migrations if
its author's ancestors have a gap or the window has an amendment. Those two additions were not measured.

## Still open

An identical `REPLACE` of a parent without a primary key now conflicts with a new child. The silent case of identical rows has [its own entry](../bugs/fixed/identical-rows-lose-writes.md).
