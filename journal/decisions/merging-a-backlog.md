# Merging with a backlog and with hot rows

## The problem

The merge asks who has written a row since the author's last pull. The remote has an index for that. A clone builds one from its log,
for each merge: in a pull with unpushed commits, a sync with uncommitted changes, a migration, and a conflict that
[the leader leaves](resolving-on-the-remote.md). A sync that has delivered all of the clone's work merges nothing.

With 3,400 missed commits, `perf` had 89% of a resolving sync in that index: 32% encoding records, 29% decoding entries, and 15% reading the
log. One pass took about 10 µs for each commit, and the sync made two. In a migration with one pending commit it was over half of the CPU time.

## Changes in the clone

| Change | What it removes |
|---|---|
| The attempts of one merge share their timeline | One of two passes of a resolution, and one more for each further round |
| Rows are selected before their records are encoded | Most of the encoding. The records of other rows had been encoded and then dropped |
| The selection has each write's parents and sources | A second, unfiltered pass. Once any commit in the window has amended the parent table, the guard reads the parent's writes, which nearly always holds in the fleet |
| Entries are decoded on several threads | Latency only. It is not done on a thread of the pool, which could steal a task that waits for the timeline's lock |
| Acknowledged commits are not sought in the mirror | One of two passes of a sync with uncommitted changes |
| A migration's merge selects rows too | The encoding of all rows in its second pass |

They were timed together, as the cases `Reference` and `Uncommitted` of [`fleet conflicts`](resolving-on-the-remote.md#results). The count of passes is from the code and the profiles.

**What stands in the way.** One pass remains, and it grows with the backlog. The roofline has none: the merge needs a few records.

- The remote could answer the lookups in its reply, as it does for a lazy clone. For uncommitted changes it would need their rows, which a
  full clone never sends, or a fixed list of subjects that must follow the guard. One missed subject costs the whole pass again. Not built.
- A search for the key's bytes could skip entries without decoding them. But the merge also asks for commit IDs, which are hashes that no
  entry stores, and for subjects of whole tables.
- An index in the mirror would cost each host the writes that the mirror's deltas have just removed.

## Hot rows

**A winning update.** Retracting a logged write made the leader evaluate every write of that row since its version began, because the
current row does not tell what the retracted write had hidden. But if an incoming update sets the same cell, it supersedes all that its
author saw, and the rest is in its window. `winning_update_reads_the_same_number_of_records_however_often_its_row_was_written` counts that.

**A stale update of another cell.** After 8,000 missed updates of a row's counters, a push to a plain cell of it cost the node 10.9 times
the CPU time of a push to another row. Edits of other cells are now dropped as they are decoded, unless the window has a key write, a
resolution or an amendment. The ratio was then 2.8 and 4.8 in two runs on a busy machine, against a limit of 3, so
`stale_edit_reads_all_row_writes.sh` is still expected to fail. The cost is still linear. A record for each written cell would make it constant, but would add about
40% to the records of every commit, by estimate. Keeping the writes of `MERGE` columns under their own subject would add none, but an
entry is indexed without its schema.

## The memory of a branch merge

A merge of 16,000 one-row commits had a heap of 63 MB. A third of it was one buffer of 1,280 bytes for each commit's records, and eight
commits now share one. The rest is the decoded commits, their placements and their records. Peak memory fell from 109 to 94 MB, and its ratio to that for 4,000 commits
from 2.4 to 2.2, against a limit of 2. A merge is one entry, so a bound needs
[a merge in several entries](merging-in-batches.md), whose conflicts a later one can end.
