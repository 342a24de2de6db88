# Undoing writes

**Superseded in part.** Amendments and the rules for copying commits remain. [Recorded operations and one guard](merge-guard.md) replaced the marks for key updates and the special cases of resolutions.

## The problem

In 0.1.0, `resolve`, `revert`, `reset` and `migrate abort` each computed a delta by a rule of their own. A delta
describes one state, so it was wrong in any other: two reverts of an increment subtracted it twice, and a write that had
lost a resolution still conflicted with a third clone. All four commands now produce commits for the one merge.

## How a write is undone

| Option | Outcome |
|---|---|
| Rewrite the unpushed commits without the write | Rejected. A remote cannot do it, and a copy on another branch would count twice |
| Commit the inverse as a child of the commit | Rejected. It has no meaning at another schema version, or under `LATEST` |
| An *amendment* that names the commit and the write | Chosen. Equal amendments count once |

An amendment retracts, restores or confirms. Without confirmation, opposite resolutions on two branches would merge
without a conflict and remove both writes.

The engine must then recompute a row without the retracted write.

| Option | Outcome |
|---|---|
| Evaluate all writes to the row | Used on the remote, which has an index of them. A clone would need the whole log |
| Start from the write's `before` values | Rejected. They are wrong in a commit that `migrate abort` copied |
| Undo the logged effects of the entries since the write | Chosen for clones |

`migrate abort` copies commits to the older version. The branch that it keeps retracts the originals, so merging it
later adds only what was skipped. Retracting the copies would conflict with every later write that builds on them.

## Which commits may be copied

`reset` and `migrate abort` copy commits, so they must know which ones a remote has. They first inferred that from the
branch's push progress and its entry headers. The model test found one history that lost this evidence, and reading
the code found eight more, such as `merge origin/main~1`, or a push from a branch that is then deleted.

| Option | Outcome |
|---|---|
| Ask the remote | Rejected. `reset` must work offline, and any branch of any remote may have the commit |
| Never copy a commit that two branches once had | Rejected. A merged and deleted topic branch could not be squashed |
| Record the tips of the pushed commits in the state file | Rejected. It holds 32 KiB, and each push of an entry is a tip |
| Record in one object the pushed commits that a branch has without their entry | Chosen |

A push must add to that record if another branch has its commits. It reads the other branches only until it finds that
they share no unpushed commit, and again after they change. A push by a copy of the clone's directory leaves no trace
in the original, which can see it only in a mirror.

## Aborting the version above a resolution

A clone updates a row, migrates and deletes it. It then resolves a conflict of the update, which writes the row at the
older version. That write lies beneath the delete, but once an abort puts both on one version it follows the delete.
The abort then skipped the delete as conflicting.

| Option | Outcome |
|---|---|
| Make the resolution a delete from the start | Rejected. The older version's row is still read by its clones and by migrations |
| Take the rows of the aborted head | Rejected. They include skipped commits |
| Merge the replayed ancestors' writes into the copy of the resolution | Chosen |

The first attempt applied those writes in sequence. That was wrong for a reinsert and under `LATEST`, because the
resolution had merged with them as a concurrent write. It also missed a delete that is reverted after the resolution.
A test of 120 combinations, which compares the rows before and after the abort, found all three.

One failing seed had another cause. The newer delete had merged with a concurrent older update that wrote the value
which the deleted row already had. On one version they conflict, so the abort now adds a commit that confirms the delete.

## Updates of keys

A commit stores an update of a primary key as a delete and an insert. Retracting only the conflicting half duplicated
the row or lost it, and its children kept the values that `ON UPDATE` had given them.

| Option | Outcome |
|---|---|
| Pair any delete with an insert of equal cells | Not built. It would retract an unrelated insert that has default values |
| Store the former key in each write | Not built. It is exact, but a bulk write lists no rows, and the working set would need a new format |
| Log the assigned key columns as read, and pair only such inserts | Chosen. It passes through `reset` and bulk writes unchanged |

Pairing equal rows in key order was wrong for children under `SET id = -id`, so they follow their parent's pair.

Marking only the insert was not enough. After updates from x to y to z, retracting the first left x and z, because a
delete of y agrees with the retraction of its insert. Following the chain within a resolution would have missed
`revert` and newer schema versions. The delete is now marked too and conflicts, so the next round retracts it.

`REPLACE` has the same net change as an update with explicit deletes of the children, so it also needs a mark. Both
marks are pseudocolumns of the read log. Above 4,096 rows of a table they apply to all of its written rows, which
can add a conflict or restore a child that was deleted explicitly.

The `MERGE SUM` rule first compared only inserts of one version, and the oracle's statements updated no key. A plain
insert at a newer version therefore added its counter to that of the moved row.

## Wrong guesses

- *A resolution is small.* Resolving 100,000 conflicting rows of 1 kB took 101.5 MB, more than one message holds.
  Large amendments are now trees, like bulk writes.
- *`ours` can always supersede.* A superseding delete gave other rows once an unrelated migration was inserted. `ours`
  now supersedes only conflicting cells of commits that no other branch has, and retracts otherwise.
- *A foreign key conflict is caused by every write to its rows.* That retracted unrelated updates of the parent.
- *A cell conflict is caused by every write to the cell.* When the sides amended one increment in opposite ways, the
  loser's other increments were retracted too. The disputed write is now resolved alone.
- *A round of a resolution is final.* `ours` let a move defeat a newer write, and `theirs` for a child then retracted the
  move, so the row had neither write. The defeated writes now return, unless they have foreign key actions.
- *Only a delete removes a parent.* A late move does too. `ours` could not keep its child against it, and `theirs` also
  retracted the late updates that had not moved the parent.
- *Uncommitted changes are just edited rows.* A delete that the remote also made changes no row, and neither does a
  resolution that writes the remote's value. Both are now carried as commits.
- *Conflicts can be judged one version at a time.* An update followed by a migration and a delete conflicted with a
  concurrent delete, although it merges without the migration. Such a conflict is now resolved without the user.
- *A write that causes a conflict changes the conflicting cell.* Under `ON DUPLICATE COLLAPSE` it can change only which
  rows are folded together, so that two writes of the other side meet. `theirs` then kept it and superseded one of those.
  The search for causes now ends by comparing the lineage.
- *The remote has all writes to a row.* A retirement releases the lineage that leads to the older ones. A revert then made
  a `LATEST` write conflict with one that it had merged with long before, and so did a late write to another column. The
  remote now rewinds as a clone does, but only after such a conflict, because that reads the log since the reverted commit.
  A cell that a late commit does not affect keeps its value.
- *That automatic resolution can be an ordinary delete.* It outlived the deletes that justified it, so a child stayed
  deleted when its parent returned. Retracting the older update or delete instead would lose that write after a revert.
  The write is now *provisional*: it is retracted with the newer delete, which its commit confirms, so that a concurrent
  revert conflicts.
- *Without a losing write to undo, the winner's rows can be written again.* For a moved row, that is a delete and an
  insert without lineage. A concurrent delete then missed the row, and retracting the delete duplicated it. The winner's
  writes now follow the row to its new key, and a side without such writes is refused. An increment that two branches
  share first followed twice. It is now skipped if the commit that retracted it wrote the new row.
- *Without a write of its own, `ours` has the base value.* It can also rely on a write that both sides have and that an
  earlier round restored. `ours` then wrote the loser's value. It now retracts the losing write. That is impossible for
  a computed cell, and too much for an insert, so `ours` then repeats the common write. Reading the value from the
  winner's rows failed, because a clone does not hold its older versions.
- *The one row of the same table that a `moved` conflict names is the moved row.* Under `UNION ALL` it can be a sibling, and
  `ours` deleted it. With several rows, or one of another table, `ours` wrote them all again and lost other clones' writes.
  The write now follows only a row that the winner's base lacks, in a table that lost no other row. The test is
  conservative, since the exact lineage is released. If it fails, the side is refused.
- *The copy of a skipped resolution is harmless.* Another branch can have the original without its retraction, so an
  increment in `resolve --sql` counted twice. The copy of a shared resolution now leaves its increments to the original.
- *Only a retraction has foreign key actions to follow.* Restoring a delete left its children, which attached to a new row
  with the same key.
- *The losing writes are at the version of the conflict or an older one.* A delete or a retracted update at a newer version
  causes no further conflict, so no later round found it, and an unrelated migration changed the result.
- *A refusal is open until its own rows are resolved.* Retracting one delete can settle the conflicts of several rows.
  The others stayed listed, and `theirs` on them retracted an unrelated increment.
- *Retracting a write undoes it.* After `ours` on its cell, the resolution held a copy, which `theirs` now removes too.
- *SQL resolves a conflict if it gives one result from both sides' rows.* Any statement does if the sides look equal, as
  two increments do, or a deleted row and a moved one. Such a conflict now needs an assignment to its cell or row.
  A write to the new key of a moved row also kept the row under its old key, which is now refused.
- *Every later write to a cell builds on an update of it.* A reinsert does not. It conflicted with a revert of that update,
  and `theirs` then retracted the whole new row.
- *A write that the losing side made and retracted has nothing to undo.* A third clone's increment was retracted with the
  move of its row. Restoring the move restored the increment only if the winner had pulled it. Dependence is now derived
  from ancestry: the update descends from the restored write, and each of its retractions saw that write retracted. It is
  restored in the same round as its cause, since a round in between would retract it again.

## Open

- Restoring a row does not restore the children that other commits inserted and that were retracted with it.
- `ours` on a late edit that moves a rekeyed parent stops if the other side added a child. Nothing repoints the child.
- A migration reports at most 1,000 failing rows, so resolving more takes one merge for each thousand.
- Each written row costs one more lookup, for its amendments. That cost was not measured.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

`revert` makes a commit that discards every write of an earlier one, pushed or not. It skips and lists the writes that are no longer in effect.
Two reverts of one commit count once, and a revert can itself be reverted. A later write to a cell with a `MERGE` rule stands, and a `MERGE SUM` cell
loses only the reverted difference. `revert` changes nothing in these cases:

- The commit is a merge or resolves a conflict.
- A later write in effect has overwritten one of its keys, or one of its cells without a rule.
- The result would violate a rule. For example, an inserted row has gained a child, or an updated row has been deleted.

Revert the later commit first, or name both in one `revert`. If your clone does not have that commit yet, the next `sync` reports a conflict.

`reset` removes unpushed commits and makes their changes uncommitted. They still merge as writes of the schema version at which they were made.
It refuses to uncommit a commit that the branch has pushed, pulled or merged from a remote. `reset --hard` takes such a commit off the branch, and the
remote keeps it. Any other commit that a remote, another branch or a copy of the clone has applies only once.
`migrate abort` follows the same rules.
