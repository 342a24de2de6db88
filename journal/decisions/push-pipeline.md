# The push pipeline

## Problem

The remote must acknowledge a push in about 2 ms and 10,000 of them a second. Merging is sequential
for each branch, and each entry needs an fsync on a quorum. Merging one push and waiting for its
commit gives one push for each commit latency, about 500 a second (the one-client figure below).

## Design

One thread takes every waiting job, merges the pushes as one batch into a speculative head, proposes
the result and continues. The leader keeps the state that each proposal produces, so applying its own
entry is a pointer swap. Followers replay effects and verify the root.

- **Refusals.** A conflict produces no entry, but it rests on a head that may never commit. The first
  plan was to wait for the last proposal and then for a read barrier. That is wrong on a deposed
  leader, where the barrier succeeds as a follower's. Every round is therefore proposed, an empty one
  too. A round of only refusals costs one fsync. The common refusal, an older client, never enters
  the pipeline, because versions only advance and any committed state proves it.
- **Commits in doubt.** A set of settled commit IDs would grow without bound and would block a later
  deliberate push. An epoch that the client library raises by itself on a retry would let a paused
  process deliver after a settlement. The clone therefore stores the epoch, and the remote stores one
  number for each clone that has ever settled.
- **Expensive pushes** are merged on the committed state by another thread, one for each branch, and
  their chunks are copied to a quorum before the proposal. Late commits wait meanwhile; see
  `slow-pushes.md`.
- **Clone contacts** are replicated in one command every 2 s, because a Raft entry for each pull
  would take away the point of serving pulls on followers.

## First measurements

`push-throughput.md` has the later work. These figures come from the example `push_benchmark`, which
`fleet throughput` has replaced, built without LTO. Three node processes and the clients shared one disk and 32 virtual cores with
unrelated builds and tests (load average 20 to 50), so differences under 30% are noise. Clients are
closed-loop and do not pull. A commit writes three rows and four index entries. All commits have the
same old parent, which makes each lookup search the whole write index.

| Rows | Clients | Pushes a second | p50 | p99 | Load |
|---|---|---|---|---|---|
| 50,000 | 1 | 444, 502 | 2.2, 1.9 ms | 3.2, 3.0 ms | 20 to 23 |
| 50,000 | 8 | 3,715, 3,149 | 2.0, 2.3 ms | 6.3, 7.7 ms | 20 to 23 |
| 1,000,000, glibc allocator | 1 | 164 | 5.2 ms | 21 ms | 35 to 43 |
| 1,000,000, glibc allocator | 256 | 5,312, 5,316 | 43, 46 ms | 133, 91 ms | 35 to 52 |

Three alternating runs with 200,000 rows, 20,000 pushes and 256 clients, at load 21 to 32:

| Allocator | Uncommitted rounds | Pushes a second |
|---|---|---|
| glibc | 3 | 7,511, 7,789, 7,577 |
| mimalloc | 3 | 9,096, 9,786, 5,595 |
| mimalloc | 1 | 7,303, 8,970, 8,619 |
| mimalloc | 64 | 6,613, 10,353, 8,888 |

The target of 10,000 was not reached reliably. The limit is the merging thread, not the log: with
1,000,000 rows and glibc, `perf` gave it 120 µs for each push, and a follower's replay 105 µs. Of the
former, about 28% was binary search in the write index's in-memory layers, 20% the allocator and only
6% hashing, which had been the expected bottleneck.

These runs do not separate the pipeline depths. Three stays, because one round would leave the thread
idle for a whole commit on a slower network, and a bound makes entries larger and fewer under load.

With 8 clients, the slowest push took 829 ms when the leader was paused and 679 ms when it was killed
(one run each). A bulk push of 1,000,000 rows with two indexes took 2.9 and 3.5 s, upload included.

## Injected faults

The cargo feature `injected-faults` lets `ANABRANCH_INJECTED_FAULT` select `acknowledge-before-quorum`,
`stale-read` or `accept-old-client`. It exists to show that the history checker detects each. See
`server-structure.md`.
