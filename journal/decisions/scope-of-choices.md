# What a choice discards, and what it lists

## The problem

A resolution promises to list every write that it takes away, and to take only what its conflicts require. The model tests no longer checked the second
promise, and had pinned failures of the first. The oracle had 44 histories in which a choice restored an increment that neither side had.

## The listing

The listing was the set of retractions. Three things remove a write without one.

| Case | Rule now |
|---|---|
| A choice writes the winner's value, because the losing write is retired or belongs to a recovered history | Every such write passes through one function. It lists the newest writes on the row's path that the new value replaces |
| A late write wins, and a migration then drops or changes rows | The rows are listed as `accepted_losses`. Most have no write that the merge has read, so they cannot be listed as writes |
| `resolve --sql` assigns a cell | Nothing is listed. The user wrote that value, and both earlier writes stay in effect |

Comparing the merged rows with both sides' rows was considered, and not built. It would find any difference, but costs the backlog and names no commit.

The first version listed only writes that the losing side alone had. That missed a write which both sides have: after a forced retirement has taken away a clone's
resolution, the clone still descends from the write that it had discarded. A test of another bug showed the empty listing.

Since accepted losses are listed, an unattended `theirs` no longer stops a branch merge at one that another conflict had hidden.

## The scope

| Bug | Rule now | Found by |
|---|---|---|
| A choice against a statement revealed the loser's value of an older version | A cell loses at all of its versions, except for increments. This removed a condition | Command seeds 299, 908 |
| Discarding a revert restored an increment that the winner never had | An update that neither side has in effect cannot stand | The oracle |
| An update under a discarded swap also took the earlier insert of its key | The writes that precede a discarded one lose only if no other cause can | Token seeds 541, 1040 |
| An increment under a reused key took along an increment of the key's former row | A write that depends on a discarded one loses without the earlier writes of its key or cell | Token seeds 6218, 7898 |
| A confirmation, or a repeated retraction, made a linked key lose all of its writes | Only a change of status does | Token seeds 1218, 3280 |
| `ours` discarded an unrelated insert where a retired write should have refused it | A trial that another conflict ends does not show a cause | Command seed 3676 |
| A reverted `KEEP` row returned, because the resolution that had moved it could not be delivered | A commit that amends an undeliverable one is undeliverable too | Command seeds 1435, 1865 |

Two reported cases are what the rules specify, and did not change. The delete of a child and the decrement of its count are two operations, so a choice can discard only one.
`ours` against an opposite resolution discards the acknowledged value and restores the older one, and lists both. The report that `--sql` after `--ours` kept a deleted row
had no history, and neither model reproduced it.

### Wrong guesses

- **No write may return that neither side has.** An insert must, when its move to another content key is discarded. That version lost the row silently. One pinned
  oracle history and one client test showed it.
- **With that rule, a linked key can always keep its earlier writes.** It failed 20 of 4,000 oracle histories. If the losing side has retracted a write of the key, the
  winner's operation needs that write back.
- **A key that has already lost comes last.** That discarded an update instead of a concurrent delete. Only writes that precede the discarded one come last.

## Renumbering that blocks a choice

A moved `KEEP` row can keep a side from winning, so the merge starts again without moves. Removing that rule was tried: a side then could not win in 33 more of 5,000 hostile histories.

The clone started again after any refusal, and forgot that it had. Each `resolve` therefore listed other conflicts than the next one found (command seed 1855). It now first checks that the side wins
without moves, which costs one more resolution after a refusal, and the stopped merge records the restart.

## Commits that block each other's revert

Two clones each update a row and then delete it. Each delete is the only one that had one of the updates, so reverting any of the four commits violates rule 4.
Discarding the uncovered update implicitly would lose a write that the user has not named. `revert` therefore takes several commits and undoes them in one, which the engine already did for the parts of a commit.
The token model uses that only when two deletes of one row remain.

## The bounds in the models

Each model derives from its own ledger what may lose, and not from the reported conflicts.

The token model gives each change a footprint: the rows, cells, keys and UNIQUE values that it writes or needs. A change may lose if its footprint meets one of the other side, or one
of a change that may lose and that it does not precede. The command model relates writes by row and column. Two faults were put into the engine to test the bounds:

| Fault | Token model, 100 seeds | Command model, 47 seeds |
|---|---|---|
| A linked key loses its earlier writes | Detected | Not run |
| A `cell` conflict discards the row's other cells | Detected | Detected |

The first bound failed at least 25 of 3,000 token seeds. Of the nine that were minimized, four were the bugs above. In five the bound was wrong, because a key or a cell loses whole,
and a discard can reveal a conflict that a later write had ended.

The command model now records each cell that `--sql` assigns as a write with a receipt, which replaces the excuse for repeated values. A statement that repeats a value is not lost if a delete or a
migration removes the row with that value. The model finds the commit of a stashed part in the log, so it no longer matches a listing by row and column alone.

The token model then ran 12,000 seeds, of which 28 failed, and 27 of those pass now. The command model ran 3,700, of which 24 failed, and two of those pass now.
The goal of 12,000 command seeds without a failure was missed. One seed in 200 fails because the rules let an unrelated migration change a conflict.

## Cost

`work_of_each_kind_of_resolution_does_not_follow_the_backlog` resolves six conflicts for both sides, with and without a migration, behind 10 and 1,000 commits.

| Work | 10 commits | 1,000 commits |
|---|---|---|
| Index records | 7 to 46 | The same in each case |
| Lookups | 35 to 148 | 53 to 256 |
| Chunks | 2 to 4 | 6 to 13 |

The lookups grow with the logarithm, because the search for an amended commit doubles its range. The search among all writes of the losing side still reads the backlog.

## Size

`resolve/` was to shrink to 3,000 lines by removing logic. It has about 3,770. Recovery and superseding writes take 480 of them, `KEEP` moves 640, and the conversion for an abort and the
encoding as trees 225. The two rules that were removed on trial were both needed.
