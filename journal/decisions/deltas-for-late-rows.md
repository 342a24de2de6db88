# Deltas for late rows

## Problem

During a rollout about half of the commits are late. [Deltas](mirror-deltas.md) covered only the newest head, so each late row cost every host
[a leaf of the base and of the lineage](catching-up-a-build.md#late-commits). Collections lagged behind that garbage, and disks filled.

## Design

| Question | Options | Choice and reason |
|---|---|---|
| Where the edits go | A list of pending effects beside the canonical trees; layered trees | Layered trees. Commits and merges read the base in dozens of places, and each would have read stale rows unless it consulted the list. With another type, the compiler finds them all. Pins and the collector reach the deltas through the branch's chunk, as for a head |
| Leaving the base behind until a compaction | | Rejected. Every commit records the base row and the origins under each of its writes, and those must belong to its parent entry |
| The base hash | For each batch, without writing nodes; in the compaction | In the compaction. Computing it reads a leaf for each edit of the whole tail. A base without deltas is still verified at once |
| A retirement in the tail | Leave the base unverified; verify before it | Before it. The hash covers the lineage, which the retirement releases, so no later compaction could check it |
| Whether a key exists, which a delta records | Trust the entry; read the tree | Trust it for a base, as for a head. Read it for a lineage: a mirror also holds the lineage of older versions, whose hash it cannot compute |
| A mirror of several versions | Keep the deltas; take the run's output | The run's output, once both have equal entries. Propagation has built those trees anyway, and a late merge then sees canonical bases, as on a node |
| A bulk write, which names the base and the lineage by root hash | | It compacts them in the clone's private store, as it does the head. Its commit has the same ID as without deltas |
| The format | Version 2 for every branch; only for one with these deltas | Only for those. A layered tree without deltas has the encoding of a canonical one, so every other branch keeps its bytes and its hash. An earlier release that shares the store gets `unsupported_format` for the new ones, and not a report of damage |
| Older versions | Deltas there too; composing less often; on demand | On demand. A migration's input and its run must be canonical, and few clones ever need them |

## Measurements

Bytes that a store's segments gained, from one run of each script with each build. Nothing was timed.

| Script | Compared with | Before | With deltas, and on demand |
|---|---|---|---|
| `clone/late_commits_rewrite_mirror_leaves`: 500 rows through a backfill | The same rows at the current version | 2,453,632, or 28.3 times | 202,432, or 2.3 times |
| `storage/late_rows_rewrite_base_and_lineage`: 400 rows through a rekey | 400 ordinary rows | 1,994,408, or 32.6 times | 98,920, or 1.9 times |
| `storage/late_rows_rewrite_older_versions`: 120 rows through two migrations, beside an idle clone | A store without that clone | 3,058,160, or 5.5 times | 18,592, or 1.0 times |

The first two rows are the gain of the deltas alone. In the third, the deltas took the other store from 556,288 to 18,592 bytes, and the ratio is the gain of composing on demand.
A late row is in the head, in the base and in a larger entry, which explains the remaining factor of two.

## What remains

- These counts precede the compaction, which rewrites a leaf of the base and of the lineage for each scattered row. Their edits count toward the limit of a tail, so it comes sooner. No rollout was measured with this change.
- Nodes still rewrite canonical trees, because they compute the hashes.
- The first command that needs older versions after a long time reads the log up to the last late commit.
