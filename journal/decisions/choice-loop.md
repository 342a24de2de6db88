# The choice loop

## The problem

In release 0.2.0, `--ours` and `--theirs` were 8,500 lines of special cases, because a commit stored plain writes and a resolution had to
guess what belonged together. Each fix opened about as many cases as it closed. With recorded operations and a guard that reports every
dependent write, a choice needs one step: discard what the losing side did to a key or a cell, confirm the winner, and merge again.

The executable model of those rules decides one conflict for each merge, and searches for an unnamed cause linearly. The engine cannot afford either.

## Rounds

One round decides all reported conflicts. If another conflict of the round has already taken a different cause of this one, it waits for the
next round, because it may have ended. A conflict of the engine can have several columns, children or rows, so each of them has its own cause.

A chain of dependents needs more. With `c1` referred to by `c2`, and so on, each merge reveals one link, which is quadratic. These were the options:

| Option | Result |
|---|---|
| Follow foreign keys from each discarded insert | It was not built. Restored parents and shifted UNIQUE values would each have needed more code. |
| Predict the rows from the winner's snapshot | It was not built. For uncommitted changes that snapshot lacks the winner's writes, so false violations would discard the other side's rows. |
| Undo the losing deltas in the merged rows, and run the constraint check on those rows | This was chosen. One function covers all three chains, and it gives up wherever another commit has written the target. |

In `choices.rs`, chains of 50 and 200 children, parents or UNIQUE values report equally many conflicts, at most three, and the longer chain reads at most four
times the index records plus 50. With 3 or 300 unrelated commits in the backlog, a choice reads equally many records.

## Tracing

The causes come from the conflict, then from the losing writes on the paths of its rows, and last from all writes of the losing side. The latter two are
searched with trial merges, which all conflicts of a round share. The former search by incremental migration runs was not ported. A last-resort search
therefore finds one cause for each round, and many distinct causes behind a lookup cost a search each. That cost was not measured.

The first version treated a trial as undecided if an earlier conflict ended its merge. In a history where a late update changed a key through a lookup, every
trial that contained the cause met a `migration` conflict first, and the search discarded two unrelated cells. A trial now decides the conflicts that hide the sought one.

## Wrong guesses

- **The sides are the ancestors of the incoming commits.** A clone that pulls after its last commit has more than that. The oracle found a choice that discarded such a
  common write (hostile seed 678). The sides now include the common prefix of the two logs.
- **An amendment needs only the delta.** A reinsert is stored as an update, and its copy lost the inserted row. It was then amended by cell and stayed in effect,
  so 169 of 1,000 oracle histories had a side that could not win.
- **A linked key loses all writes of the losing side**, as in the model. A side that adds a comment and then deletes its issue lost the comment's insert together with
  the cascade, and kept its count. A model tester found this. A linked target now loses only the operation's write and later ones. Applying that to amended targets too failed
  30 of 400 oracle histories, because a write returned that neither side had, so those still lose everything.
- **A dispute about one increment decides its cell.** That discarded an unrelated acknowledged increment. Only amendments and `--sql` corrections lose now.
- **A revert inverts every part of a commit.** A part can be the resolution of uncommitted changes, and inverting it restored a delete that another commit had also reverted.
  Such a part now stays, like a committed resolution.

## Where an unattended `ours` stops

The first rule was that every write which descends from a discarded one is a dependent. The tests of 0.2.0 then showed acknowledged rows and edits that were discarded
where that release had stopped: writes under the new key of a discarded key change, edits in the commit of a key change, the delete of a restored child's other parent, and the
child of a parent that only a migration had moved. Each became a stop in `origins.rs`, with `resolve --ours` as the way out. That file decides no row, but it is the part of the
design that grew case by case.

## Reverts

A revert inverts the commit whole, so a bulk write stays two trees, and then removes the keys that other commits have touched. Old commits have no kind that marks a resolution, so
it is recognized by its content: a confirmation, an accepted consequence or a resolving write. No code reads a commit's message for that. Unlike the model, the revert of an insert that `KEEP` has moved
retracts its copy, as in 0.2.0.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

1. The choice finds the key or the cell in which the losing side caused the conflict. If the conflict names none, trial merges search that
   side's writes, newest first.
2. It discards all of the losing side's writes to that key or cell, also at a cell's older versions, with the rest of their operations and the later writes to those operations'
   keys and cells. Of the increments that violate a constraint, only as many lose as it requires, newest first.
3. It confirms the winning writes, so that an opposite choice or a concurrent revert elsewhere is a conflict. Equal choices count once.
4. It merges again. Writes that depended on a discarded one now conflict, and lose too.

When a delete loses, its row returns with the children that it removed or changed. When a key change loses, the row has its former key.
Of two different inserts of one key, one loses whole. The losing side's other writes stand, and a discarded write does not affect
clones that never had it. Nothing returns implicitly: if a later choice overrules an earlier one, it restores only the writes that it lists.

`resolve` decides the listed conflicts, and without a table also their dependents. Any other conflict that it reveals is listed next. A
choice is refused if an earlier one of the same merge gave the same key or cell to the other side, except that a cell can still lose at a newer schema version.

`--sql` runs statements on the merged rows at the schema version of the conflict, which can be older than the clone's. A conflicting row has the
remote's values in a pull, and the current branch's values in a merge. The conflict of a cell remains unless the statements write it, even with the
value that it has. Writing a row whose key conflicts first chooses the side whose row is shown, and deleting it chooses the side without one.
Assigning a reference whose key has passed to another row gives the child to that row. A `moved` conflict needs a side. The statements cannot use local
tables, and cannot cascade through a reference that is in conflict.
