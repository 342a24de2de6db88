# Moving every reader and writer to layered trees

[Deltas in mirrors](mirror-deltas.md) came later, and their compaction moves later edits instead of replaying them.

## Problem

A clone's small write rewrote one path of nodes in each affected tree. Deltas avoid that, but they give equal rows
several representations. The code compared trees by root hash wherever it meant "unchanged", and any such comparison
that remained would give a wrong answer without an error: a dirty clone with nothing to commit, a false serialization
failure, or a claim that drops its changes of local tables.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| How to find the comparisons | Review; or a type without `Eq` and `root_hash` | The type. The list from reading the code missed the claim's comparison of local tables, and the compiler found it |
| What a migration run holds | Layered trees that are known to have no deltas; or canonical trees | `TableTrees<Tree>`. Runs are compared, and their jobs are named, by root hashes, so the type states the invariant. `Plan` compacts its input, and a merge keeps that result in the branch so that the next propagation does not repeat it |
| How an entry says that it has no root hash | An `Option` on the wire; a second entry format; 32 zero bytes | Zero bytes, decoded as `None`. The other two change the IDs of existing entries or need two encoders |
| Join indexes | Find rows by rank; or keep their keys | Ranks on canonical trees (8 bytes a row), and keys as well over deltas, where a search by rank takes several lookups |
| Where a clone without a remote compacts | At a commit; in garbage collection; in the edit | In the edit that takes one tree's private deltas past 32,768 edits or 8 MiB. That one rule also bounds working sets, local tables and the log. The cost is one slow statement |
| The root hash in `status` | Always; when it is cheap; on request | On request: `--json`, the column of `anabranch_status`, and `get_status`. A hash that the text shows only sometimes would look like a fault. A clean clone at a remote's entry returns that entry's hash, and `verify` always computes it |

Imports, bulk commits, streamed merges, late commits and migrations compact the tables that they work on. In a clone of
a shared store, that writes the mirror's buffered edits of those tables into the private store.

## Measurements

These are counts. The machine was too loaded for timings.

100 commits, each of which updates one indexed cell of 200,000 rows, in a database without a remote. The figures are
the growth of `chunk_count` and `verified_bytes` in `verify --json`. Both end at the same root hash.

| | Chunks | Bytes |
|---|---|---|
| 0.1.0 | 162 | 532,804 |
| Deltas | 6 | 38,029 |

One statement, its commit, and its merge after another commit, with cold caches, on a mirror of 40,000 rows
(`cargo test --workspace --test history small_commit_and_merge -- --nocapture`):

| Buffered row edits | Bytes read | Bytes written |
|---|---|---|
| 2,000 | 106,188 | 2,358 |
| 32,000 | 242,412 | 3,254 |

Sixteen times the edits cost 2.3 times the reads, so the cost is not constant, although no tree is compacted.
