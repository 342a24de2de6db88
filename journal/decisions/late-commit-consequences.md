# Consequences of late commits

## The problem

In 0.1.0 a late commit gave the rows that it would have given before the migration. For a cleanup that is a trap. After
`DELETE FROM users WHERE id NOT IN (SELECT min(id) ... GROUP BY email)`, one late insert with a smaller key deleted a
live user and all of that user's posts, and the sync reported success.

## A check, not a merge rule

| Option | Outcome |
|---|---|
| Let late rows bypass the cleanup | Not built. The contents would depend on the order of arrival, and a UNIQUE index after the cleanup would fail |
| Make every late change that removes a migrated row a conflict | Not built. A rekey, a cascade and a shrinking group all remove rows, so ordinary work would stop |
| Decide only whether the commit is accepted, by following rows through the migration | Chosen. The contents stay a function of the set of commits |

`ours` stores the accepted rows in the resolving commit, so a consequence that appears later is a new conflict. A
commit that another branch has acknowledged through the migration is not judged again. Entry headers prove that by
carrying their log's version. It is outside their ID, because the IDs of 0.1.0 had to stay.

## Finding the cause

`theirs` must retract the write that causes a loss, and no other. The dependencies of the query blame too much: in
the example every user depends on every other. The clone instead migrates the rows without parts of the late writes and
bisects, which takes O(k log n) propagations for k causes among n writes. A step that does not propagate incrementally
is recomputed each time. The remote only refuses the push, so it never pays for the search. The time of the search was
not measured.

## What the oracle found

The engine's check was written first, and the oracle's version afterwards from the rule's text. Comparing them found:

- A row that left a group of `ON DUPLICATE COLLAPSE` could change the fate of other rows unnoticed, in two ways.
- The search compared only the rows that a write adds to the affected ones. It needs the symmetric difference, and
  it must count a subset of the writes that makes the migration fail.
- A retracted write still counted as written, so `theirs` met the same conflict for ever.
- After the delete of one of two identical rows, the check and the search named the other row at different versions. The
  search then found no cause and blamed every late write. It now follows an affected row to its sources.

## Borderline cases

A late write to a dropped table, or to a row that the migration filters both before and after the write, is a
conflict. It changes no migrated row, but its author would otherwise never learn that the work is gone. A write to a
dropped column is not one. Concurrent writes to such a column take the greatest value, because the old version still
needs a result that is independent of their order.

## What the model test found

At first a header carried the newest version of any remote branch. A branch that took a cleanup from `main` and pushed
that upgrade thereby exempted its own older commits, and their rows vanished in the merge.
Checking at the branch's upgrade was not built: it would see the branch's rows, and miss what its commits do to those of
`main`.

| Which upgrades exempt earlier commits | Outcome |
|---|---|
| Only those of the default branch | Replaced. A cleanup written on a branch conflicted with the very rows that it was written to remove, and so did a cleanup of `main` that was merged through another branch |
| The one with the earliest time | Not built. It depends on clocks, and the merging clone would need the log of every branch |
| All but those that the remote marks as copied | Chosen. At the switch, the remote knows whether another branch has the migration. A header lists the copied versions, because a branch can copy one migration and write the next |

The oracle found one more gap. A commit that was late on its own branch had passed the check against that branch's rows only, and its cascade could drop a child that only the
receiving branch had. A header therefore also lists the versions for which its entry was late.

Release 0.1.0 marked no upgrade, so all of its upgrades exempt earlier commits. The commits of an unpushed branch are
not acknowledged, and are checked also against its own cleanup.

An accepted consequence named only a row, so it also dropped another clone's late write that arrived between `resolve`
and the push. An acceptance now lapses if a concurrent commit wrote the row at any version before the migration. Storing
a digest of the row was not built, since ancestry gives the answer without a change of the commit format.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A count or a partial copy does not replace a row. If the migration takes a row out of its table, or drops that table
without rebuilding the row under the same table name, these are conflicts too:

- A value that the late commit wrote is read by no statement that makes other rows of this one.
- The row now loses its table or values that it had kept, and has not *moved*. It has moved if another table gains a row
  that retains more of its columns than it loses values.

NULL, an empty text, `[]` and `{}` do not count as values, and neither do the columns that the migration drops for all rows.

Two losses of a single value are `migration` conflicts as well:

- The migration now overwrites a cell that it had left unchanged, in a row that the commit did not write, as when it clears duplicate
  addresses. A column that the migration drops counts as the one that it computes from it. NULL, `MERGE SUM` columns, and the defaults of columns that were added after the commit are exempt.
- The commit brings text that a type change would have refused in an existing row, such as `'01234'`.

In a sync, `--ours` accepts that consequence and lists the rows. `--theirs` retracts the write, so the remote's rows stay as they are,
and the commit's other writes are delivered. In a branch merge, the side that has the late commit is the one that accepts.
An acceptance covers only the writes that the clone had. If another late write to an affected row reaches the remote
first, the next sync reports the conflict again.

These cases are no conflict:

- A row moves to another table or key together with its children.
- Rows disappear because of the commit's own deletes.
- A group or a derived row loses its last source row.
- A row is folded into an equal one, or identical rows are renumbered.
- `ON DUPLICATE COLLAPSE` drops a duplicate. `migrate`, `push` and `sync` list such rows.
- The push creates the database, and so publishes that migration itself.
- The commit comes from a remote branch, and has passed that migration there. A local branch must have pulled that state.

The last case has two exceptions. A commit that was late on its own branch is checked again, against the rows of the branch that receives it. If a branch other than `main` takes a migration that another remote branch has already
published or staged, the migration was not written for its earlier commits. They are checked when the branch is merged.
