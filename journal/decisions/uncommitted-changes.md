# Uncommitted changes

## The problem

Uncommitted changes have two forms. Edited rows record only their net change. A *carried* commit also keeps its
version and its ancestors. The model test and its analysis showed wrong results in both directions:

- Every migration carried the edits. A row that was inserted before it and deleted after it reached the remote as two
  writes and conflicted, although without the migration it was never written.
- A pull turned an edit that equalled a pulled write into no edit. A revert of the pulled commit then undid both.
- A delete and an insert in one transaction became an update. Resetting a `MERGE SUM` cell from 1 to 0 was a decrement,
  which left -1 once the increment was reverted.

## Across a migration

| Option | Outcome |
|---|---|
| Always take the difference of the migrated rows | Rejected earlier; see [clone-state.md](clone-state.md) |
| Do so if the migration neither reads nor writes the edited tables | Chosen. The commit is then the one that the clone would have made without the migration. `reset` uses the same test |
| Decide for each table | Not built. A forced retirement would deliver half of a transaction |
| Convert later edits to the old version and join them with the carried commit | Not built. The conversion fails for a rekeyed table, which is the main reason to carry |
| Retract a carried write when a transaction restores the committed value | Chosen for the remaining cases. The lineage finds the write, and no commit ID changes |

A retraction is kept only if every cell that it changes takes the value that the user sees. Otherwise deleting a
comment that a backfill had counted would turn the count into an edit that nobody made.

A carried write that is only overwritten, and not undone, stays a write of its own.

## Hidden writes

A pull carries the edits if a pulled commit hides one of them: an equal delete, insert or cell value, or any write to
a `MAX`, `MIN` or `LATEST` cell. The cost is a clone that is dirty with an empty `diff`. Carried commits that have
retracted all of their writes are dropped, so `resolve --theirs` still leaves a clean clone.

## A delete and an insert in one transaction

`DELETE` followed by `INSERT` asks for a new row, and the position of `COMMIT` should not change that. The transaction
records such keys after each statement, and its edits are carried with those rows absent. Carrying the rows as they were
between the statements was rejected: a loop over 10,000 rows would make 10,000 commits.

`INSERT OR REPLACE` stays an update. Programs use it to save a row that they have read, and two clones that each saved
6 over 5 would get 12 from two inserts, not 7.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

If a migration reads or changes the rows of an edited table, all uncommitted changes merge like a late commit. A write that you undo before the commit
does not meet other clones' writes, unless the transaction undoes more than 10,000 rows, or a migration derived something from it that you keep.
