# Tree node size and encoding

## Problem

Small nodes make edits cheap. Large nodes compress better and make shorter trees. Both the size and the
encoding are part of the root hash, so they cannot change later without rewriting every tree.

The data sets and the method are those of `tree-boundary-rule.md`. Disk bytes are the LZ4 size of each
chunk plus an assumed 56 bytes of store overhead. Times are from a shared machine that ran ten of these
processes at once, and vary by tens of percent.

## Size

| Scale, all levels | Rows: disk per entry | Rows: edit bytes | Rows: edit µs | Index: disk per entry | Index: edit bytes |
|---|---|---|---|---|---|
| 1 KiB | 97.5 | 5,757 | 26.9 | 32.3 | 5,665 |
| 2 KiB | 80.6 | 9,087 | 27.7 | 28.9 | 8,503 |
| 4 KiB | 70.8 | 13,784 | 27.1 | 27.3 | 13,643 |
| 8 KiB | 64.7 | 25,768 | 33.5 | 26.6 | 21,234 |

The guess was that small nodes would make edits faster. They do not: BLAKE3 takes 2.9 to 3.3 µs for a node
of 1.9 KB and 4.0 to 4.4 µs for one of 3.7 KB, and the tree gets taller. SHA-256 with the processor's SHA
instructions took 1.4 to 2.0 and 2.9 to 3.4 µs. Cached point reads showed no trend with the size.
The project then moved to SHA-256. The byte counts do not depend on the hash; the times were not taken again.

Leaves determine the disk size and internal nodes most of the edit bytes, so the two were then varied apart:

| Internal scale, 4 KiB leaves | Rows: edit bytes | Index: edit bytes | Rows: disk per entry |
|---|---|---|---|
| 4 KiB | 13,784 | 13,643 | 70.8 |
| **2 KiB** | 10,448 | 11,195 | 70.9 |
| 1 KiB | 8,265 | 8,426 | 71.0 |

Choice: 4 KiB leaves and 2 KiB internal nodes. At 1 KiB, a table of 50 million rows would have about six
internal levels instead of four or five (calculated), and a new process reads every level from the store.

## Key prefix compression

Each key was re-encoded as the length it shares with the previous key and a suffix, with unchanged boundaries.

| Bytes per entry | Plain | Plain, on disk | Prefix-compressed | Prefix-compressed, on disk |
|---|---|---|---|---|
| Index | 41.9 | 27.3 | 24.5 | 25.1 |
| Rows | 150.1 | 70.8 | 146.3 | 70.3 |
| Rows of 750 bytes | 758.0 | 384.2 | 754.4 | 382.5 |

Rejected. LZ4 already finds the prefixes, so the disk gains 8% on indexes and under 1% on rows. Indexes
would take 41% less cache, but keys could no longer be searched or returned in place.

For the same reason a node has no offset table, which would add incompressible bytes to every entry.
Decoding must check every length anyway, and builds the offsets in that pass. An edit then copies the
entries around it with `memcpy`, and skips the boundary rule wherever the sizes are unchanged.

## Cached point reads

Reads spread over a large cached tree wait for memory, not for comparisons. Four variants ran alternately
in one process, five times each. Median nanoseconds per read, rows / index:

| Before searching levels 0 and 1 | 10 distinct keys | 200,000 distinct keys |
|---|---|---|
| Nothing | 518 / 467 | 5,569 / 5,615 |
| Load 16 keys | 568 / 519 | 4,430 / 4,613 |
| Load every key | 610 / 538 | 4,893 / 4,563 |
| **Load every cache line** | 610 / 519 | 4,212 / 3,228 |

Loading every line gains 24 to 43% on a large working set and costs 11 to 18% on a tiny one.
