# Commits record their operations

## The problem

A commit of release 0.2.0 stores net writes with a few marks: that a key was left, and that a cascade deleted a row. It does not
say which cause an action had. The marks lived in the log of reads, which folds a table's entries into one after 4,096 rows, and
the resolution searched at most 256 cascaded rows for their parents. So the result depended on sizes. In
`merge/large_cascade_loses_moved_child`, a child returned beside an unrelated cascade of 100 rows, and was lost beside one of 300.
A delete and an insert of one key were an update, so a concurrent child passed to the new row
(`merge/child_passes_to_reinsert_within_one_commit`).

## The design

Statements write an *operation log*. It has the source of each row that has taken another row's key, and a link from each foreign
key action to its cause. Both are trees, so they spill to the store and have no limit. A commit reduces the log to the kind, the
original key and the operation index of each net write. It also writes each reference that keeps its value but leads to another row.
[The storage format](../../docs/internals/storage-format.md#operations) has the bytes.

Listed and bulk writes share that code: both read one tree of metadata for each table. A property test compares the result with
tokens in the rows for 500 seeds. It also requires equal writes from one transaction, from several, from a bulk write, and from
a commit that was turned back into a log, as a pull does with uncommitted changes.

| Question | Options | Choice |
|---|---|---|
| How to tell a reinsert from an update | An entry for every delete; or a flag for each table that has released a key, and a lookup for each later insert into it | The flag. A plain delete or load adds no entry, and an import needs no code of its own, because appending a log compares the snapshots |
| How to tell "nothing is linked" from "nothing was recorded" | A flag in the commit; a further byte in each write; another tag for an edit | The tag. It takes no byte, and the write index stores writes without their commits |
| What happens above a million linked keys and cells | Record nothing; or keep the kinds, and give all linked writes one reserved index | The index. Without the kinds, a reinsert would silently become an update. An unattended `ours` stops at that operation |
| How to convert an earlier working set | Keep the old recorder; or derive sources from the marks, and link every write that an action can connect | The second. It reads no chunk, so a damaged clone still loads for its repair |
| How to know that an insert with a content key has children | Search each referring table at each version; or move it, and cancel the move if the next merge names its key | The second. It takes two more rounds, and repeats no rule of the guard |

None of the rejected options was built.

## Cost

The table has the bytes that `sync` sent for one commit, and the peak memory of the command that made it. Release 0.2.0 was
a release build, and the new program a development build, which takes about 7 MiB more for every command. No times were measured.

| Commit | Bytes, 0.2.0 | Bytes, now | MiB, 0.2.0 | MiB, now |
|---|---|---|---|---|
| Update of one cell | 390 | 390 | 18 | 25 |
| Insert of a child | 389 | 389 | 18 | 25 |
| Direct delete of a child | 394 | 388 | 18 | 25 |
| Cascade to 100 children | 2,380 | 3,190 | 18 | 25 |
| Load of 100,000 rows | 774,035 | 774,036 | 74 | 80 |
| Delete of 100,000 rows | 448 | 449 | 71 | 79 |
| New keys for 100,000 rows | 770,777 | 2,739,089 | 123 | 187 |
| Cascade from 1,000 parents to 100,000 children | 22,842 | 866,607 | 88 | 142 |

An ordinary write adds no byte, no tree and no lookup. A reference to a `UNIQUE` value, or to a table whose keys a migration has
changed, looks up its parent and stores the key or the origins. A linked row takes about 8 bytes in a push, and a moved one about 20.

## Moves of identical rows

Two clones that insert equal rows under `ON DUPLICATE KEEP` take one key. The resolving commit retracts one insert and adds a copy.
Both form an *automatic* operation, which a later merge may discard without a choice. In the oracle's mix of identical inserts,
400 histories had 1,400 automatic renumberings and 5 merges that needed a choice.

All copies of one merge are in one commit. With 250,000 collisions, that commit has 94 MiB, which no push can deliver. The merge then reports them as conflicts. Release 0.2.0 made one
commit for 1,024 moves. It separated 48,000 rows, and did not finish 250,000 within the 95 s that it was given on a busy machine.

## Mistakes

- The search for a movable insert read only the commits that one side lacked. A late row can collide with an insert that both have.
- Discarding a move discarded everything that its side had written to the key. A revert of the row that kept the key then needed a choice.
- A revert of a moved row copied the operation index of the move. It counted as automatic, and a later merge undid it silently.
  An existing test found that as soon as operations of one write were listed.
- A collision names the sources of its key at older versions. Treating those as conflicts discarded older moves in every round.
- A copy took the view of the resolving commit, so its references would have passed to a reinserted parent. The guard now
  follows a copy to its insert. This was found by reading, and has no test of its own.
- `ON DELETE SET NULL` and a later assignment formed one operation, so the assignment lost with the delete. The link is now dropped if the
  reference ends at another row than its cause. That is decided from the value, and so only for a single column with one foreign key.

## Compatibility

`scripts/fixtures/resolutions.sh` archives what release 0.2.0 wrote: resolutions, reverts, separations, a provisional write, a stopped
merge, an aborted migration and uncommitted key updates. `merge/released_histories_merge_alike` writes random histories with that release, and
continues each with both programs. It does not cover `recover`.

In 36 seeds, every current root hash and every restored backup agreed. Each compared sync and branch merge either gave equal root hashes in both programs,
or stopped in both. Three seeds differ in one `--as-of` revision, which lies before the commit that separates or resolves its rows, so that no log
ever had that state. In the seeds 17 and 23, a moved row gets the next ordinal, because a move now skips keys that have retracted writes. In
the seed 26, the read is refused with a conflict. The comparison of those three seeds ended there, which hid [a lost row](../bugs/fixed/reverted-move-of-earlier-release-loses-row.md) in the seed 23.
