# Deltas over canonical trees

[Deltas in mirrors](mirror-deltas.md) came later, and their compaction moves later edits instead of replaying them.

## Problem

Every host applies every commit of the fleet. An edit of a canonical tree rewrites a path of nodes, and each stored chunk also
dirties a page of the store's index. A pull of 100 commits made 258 disk requests. `LayeredTree` records edits as sorted deltas and
leaves the nodes to a compaction. The questions were how few chunks a pull can write, and what reads pay for it.

## Method

`cargo run --release -p anabranch-tree --example tree_benchmark -- deltas DIRECTORY 1000000 30000 BATCH_LENGTH` applies 30,000 commits to
20 trees of a million entries and a log. A commit has two row updates, six index inserts and a log entry of 448 bytes. Keys are
uniformly random, which is the worst case for canonical trees. Reads use the row tree and the index with the most edits (24,000 and
48,000), and each result is compared with that of the compacted trees.

The 32-core machine had a load average of 50 to 500, and the same time differed up to fourfold between runs. **Chunks, bytes and
instructions are exact; times are only indications.** Bytes are uncompressed. Instructions are from `callgrind`, with trees of
100,000 entries, so there a third of the index's entries come from deltas.

## Writes

Means for one batch, with its merges and the object that names the trees:

| Commits in a batch | Canonical trees | Deltas |
|---|---|---|
| 1 | 36 chunks, 83 kB | 2.1 chunks, 17 kB |
| 100 | 1,989 chunks, 5,779 kB | 17.5 chunks, 425 kB |
| 3,400 | 37,942 chunks, 131 MB | 206 chunks, 6.0 MB |

The edits of 100 commits have about 105 kB, so merges cause three quarters of that row's bytes.

Each variant below changes one constant, for batches of 100:

| Variant | Written by a batch | Deltas of the row tree, of the index | Read by one range in a new store |
|---|---|---|---|
| **Blocks of 32 KiB, size ratio 2, merges up to 1 MiB** | 17.5 chunks, 425 kB | 7, 6 | 223 kB |
| Blocks of 8 KiB | 52.9 chunks, 369 kB | 7, 6 | 103 kB |
| Blocks of 64 KiB | 8.5 chunks, 362 kB | 7, 6 | 405 kB |
| Ratio 1 | 13.6 chunks, 325 kB | 7, 9 | 315 kB |
| Ratio 4 | 24.6 chunks, 615 kB | 6, 4 | 156 kB |
| Merges up to 4 MiB | 18.4 chunks, 456 kB | 2, 5 | 191 kB |

Blocks of 8 KiB triple the chunks, and blocks of 64 KiB nearly double what a new process reads. Larger merges cost little on
average, but they run inside a pull, so their bound is a bound on its latency. From 16 deltas on it no longer applies, which keeps
reads usable if no compaction runs.

## Reads

Each cell has deltas first and canonical trees second, after batches of 100.

| Query | Warm, instructions | Warm, µs | New store, kB read | New store, µs |
|---|---|---|---|---|
| Point | 6,000; 4,600 | 2.5; 1.9 | 103; 12 | 180; 64 |
| 50 index entries | 47,000; 20,000 | 15; 6.3 | 223; 14 | 283; 70 |
| Those and their rows | 325,000; 230,000 | 172; 144 | 833; 401 | 1,730; 1,160 |
| 100 scattered seeks, as in a join | 1,400,000; 590,000 | 608; 355 | 2,864; 645 | 3,870; 1,540 |
| Scan of the rows | | 191,000; 197,000 | 178,000; 173,600 | 270,000; 309,000 |
| Scan of the index | | 206,000; 205,000 | 44,100; 44,100 | 243,000; 182,000 |

In the worst run, the seeks took 17 against 5.5 ms in a new store, and the index scan 191 against 114 ms.

A single lookup adds 0.1 to 0.2 ms to a command of several milliseconds, and a scan reads about the same bytes. **Joins through an
index are the miss.** A filter cannot answer a range, so each seek searches every delta, and a hundred seeks read all their blocks.
Only a shorter backlog reduces that:

| Commits in deltas | Read by 100 seeks in a new store | Warm time, relative to canonical trees |
|---|---|---|
| 0 | 640 kB | 1 |
| 3,000 | 867 kB | 1.1 |
| 10,000 | 1,426 kB | 1.2 |
| 30,000 | 2,864 kB | 1.5 to 1.7 |

The first version compared whole keys in its binary searches. A range of one entry then cost 8 to 9 µs more than in a canonical
tree. Searching an array of eight-byte key heads reduced that to about 5 µs. A later change finds both ends of a range in each
delta, so that a delta without a key in it takes no part in the merge; its gain was not measured separately.

## Decisions without a measured alternative

- **Deltas are chunks**, not files of their own. Pins, garbage collection, checksums and the crash guarantees apply unchanged. The
  price is that a read decompresses a whole block.
- **Blocks are packed when they are persisted.** An operation that edits several trees at once would also share chunks, but a pull edits its
  tables and its log in separate steps. With late packing, a delta that is merged before it is persisted is never hashed.
- **Small deltas are not inlined in the branch object.** That would save one chunk for a pull of one commit, but each clone would
  copy them with each of its commits.
- **Ranks are exact.** Read-ahead, the join index and content keys depend on them, and estimates from the canonical tree are useless for a table
  whose rows are all in deltas. An entry's `existed` flag gives each block a running length change. `get_key_at` becomes a search.
- **Each block has its own filter**, so a merge can reuse a block unread. The log is over 40% of the bytes and only appends.
- **Deltas have a scope**, so a clone's edit never merges a mirror's deltas into its private store.
- **No operation moves later deltas onto a compacted tree.** The mirror replays the later entries instead, so merges need no boundary at
  the compacted entry.

## Tests

`every_read_equals_that_of_the_canonical_tree` runs random histories of edits, and reopens them in a store with only the reachable
chunks. It passed 300 seeds (`ANABRANCH_SEED_COUNT`). Three injected faults each failed its first seed: a merge that combined `existed`
flags with OR, the reuse of a block that another delta overlaps, and a range that omitted a last block with one entry in range.
