# Hand-offs, locks and encodings on the leader

## Problem

A review of 0.1.0 counted, for one push, ten hand-offs between tasks and threads on the leader and at least 19 lock
acquisitions. Over all machines, the commit was decoded 7 times and encoded 13 times. The guess was that these make up much
of a push's cost. For the locks and the encodings that was wrong.

## Method

One temporary build had an environment variable that disabled each change by itself. Three nodes and one closed-loop client
ran on a 32-core virtual machine, with 6,000 rows and the development profile. Unrelated builds kept the load average
between 80 and 400, so **no latency of these runs means anything**, and only counts are given. The machine has no
instruction counter, so instructions are Callgrind's, on a single node. Valgrind lacks the SHA extensions, which overstates
hashing.

## Hand-offs

The leader's figures for each push include its idle work. Voluntary context switches are from three runs of 1,000 pushes,
sorted, and system calls from one run of 600 under `strace`.

| Variant, without busy polling | Context switches | System calls | `futex` among them |
|---|---|---|---|
| Before | 22.8, 23.6, 25.1 | 67.6 | 32.8 |
| Only: a callback releases the results, in place of a task | 21.0, 21.5, 23.1 | 66.8 | 30.9 |
| Only: a small proposal is applied without `block_in_place` | 20.0, 21.6, 22.8 | 62.2 | 27.7 |
| **Both (kept)** | 18.9, 19.7, 21.1 | 58.9 | 25.1 |
| Before, with `spawn_blocking` in place of `block_in_place` | 23.3, 24.3, 25.9 | | |

`block_in_place` gives the worker's queue to another thread, and a task that it then wakes needs a further one. The leader's
apply is a pointer swap, so `StateMachine::try_apply` now makes it on the worker if both locks are free. A long proposal,
one with bulk trees and one that concerns background work still take the blocking path, because freeing the replaced state
could delay a heartbeat.

Nine hand-offs remain. Five must change the thread: to the pipeline, to the Raft runtime, to the log writer and back, and
to the connection. These were considered and not built:

| Option | Why not |
|---|---|
| Merge on the connection's thread when the pipeline is idle | A merge can read the disk or run long, and nothing bounds its work yet |
| Call openraft from the pipeline, without the epoch's task | Both tasks are on one runtime, so the same thread still has to be woken |
| Write the response from the connection's task | The writer is a task of its own so that a slow handler cannot stop keepalives |

## Locks

The callback takes no lock away, and neither does the immediate apply. Two of the 19 belong to busy polling. The others
were left: a round costs 3.1 million instructions, and an uncontended lock a few dozen. Contention was not measured.

## Encoding a commit once

Serde gives a nested value no access to its input bytes, so each reader of an entry encoded every commit again to hash it,
and once more to store the entry.

| Option | Outcome |
|---|---|
| Keep the bytes and write them as a tuple of `u8`, in the old format | Not built: postcard would write them one by one, and a reader would still encode |
| Delimit a commit everywhere | Not built: the nested decoding of a push would escape its memory limit, and a client could send bytes that are not canonical |
| **Delimit a commit in log entries only** | Kept, for about 3 bytes. The leader encodes a pushed commit once, which makes it canonical. Followers and clones hash and copy those bytes |

The author still encodes its commit twice, for its ID and for the request.

| Instructions for each commit, one run | Before | After |
|---|---|---|
| The leader's pipeline thread | 3,097,000 | 3,080,000 |
| A `pull` of 200 entries that applies them to trees | 638,000 | 629,000 |

The leader's difference is no larger than that between runs with an unchanged merge (3,078,000 to 3,096,000). The pull
gains 1.4%.

## What the profile showed instead

Of the pipeline thread's 3.08 million instructions, most go to rewriting and hashing tree nodes. About 640,000, or 21%, went
to `compute_chain_hash`: the cache of compiled migrations had the migration's chain hash as its key, so each lookup tokenized
the migration. The key is now the previous chain hash and the text's length, and the entry compares the text as before.
The cost was for each round, so it matters at a low rate and not in full batches. There is no profile after this
change: under Callgrind on the loaded machine, the node missed the client's 400 ms timeout in both attempts.

## Earlier optimizations, each by itself

| Optimization | Workload | Context switches with it | Without it |
|---|---|---|---|
| Busy polling | One client | 32.4, 66.8, 100.4 | 18.9, 19.7, 21.1 |
| The merge pool | 200 clients, 24,000 rows, 6,000 pushes | 0.5, 0.7, 0.7 | 0.7, 0.7, 0.8 |

Both are meant to save time and not work, so these counts cannot decide them.
