# Applying and writing batches of tree edits

## Problem

A large pull makes about 10,000 scattered edits in under 250 ms, a small one about ten in a new process,
and the remote about 100,000 a second. Each scattered edit rewrites a leaf and some internal nodes.

Method: `tree_benchmark edits DIRECTORY 50000000`, one tree of 39-byte keys, uniformly scattered inserts,
a warm page cache. The machine had 32 cores and a load average of 17 to 26 from other work.

## Design

New nodes stay in memory, owned by their parents, until `persist_trees`. A large batch is divided by key.
Each thread edits a slice of the old tree into a tree of its own, and the slices are concatenated. This needs
no code beyond what bulk builds use. Threads are scoped to the call, since a pool would cost a short-lived
process more than its edits. They start at 128 rewritten leaves each; that threshold is an estimate.

## Measurements

| Inserts, empty node cache, five runs | Bytes rewritten | Apply | Persist |
|---|---|---|---|
| 10 | 0.1 MB | 0.66 to 0.77 ms | 0.36 to 1.4 ms |
| 100 | 0.9 MB | 4.7 to 7.1 ms | 2.0 to 2.4 ms |
| 10,000, one `put_chunks` | 61 MB | 19 to 25 ms | 268 to 355 ms |
| 10,000, batches of 1,024 nodes on 8 threads | 61 MB | 22 to 43 ms | 116 to 136 ms |

The guess was that hashing would limit a large pull. It was the single thread that compressed the nodes.

The allocator matters once a process keeps many nodes. One run each, same code:

| | glibc | mimalloc |
|---|---|---|
| 100,000 inserts kept in memory, batches of 100 (one thread) | 4.26 s | 4.38 s |
| Batches of 1,000 | 3.02 s | 1.15 s |
| Batches of 10,000 | 1.41 s | 0.31 s |
| Cached read, 10 distinct keys | 0.64 µs | 0.59 µs |
| Cached read, 1,000 distinct keys | 3.65 µs | 0.87 µs |
| Cached read, 20,000 distinct keys | 5.69 µs | 3.00 µs |

The allocator is the binary's choice, so the library does not set one. Its cost at process start was not measured.
