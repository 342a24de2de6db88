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
| **Only: a small proposal is applied on the Raft worker (kept)** | 20.0, 21.6, 22.8 | 62.2 | 27.7 |
| Both | 18.9, 19.7, 21.1 | 58.9 | 25.1 |
| Before, with `spawn_blocking` in place of `block_in_place` | 23.3, 24.3, 25.9 | | |

`block_in_place` gives the worker's queue to another thread, and a task that it then wakes needs a further one. The leader's
apply is a pointer swap, so `StateMachine::try_apply` now makes it on the worker if both locks are free. A long proposal,
one with bulk trees and one that concerns background work still take the blocking path, because freeing the replaced state
could delay a heartbeat.

The callback was removed again (see the end), so all ten hand-offs remain. Five must change the thread: to the pipeline, to the Raft runtime, to the log writer and back, and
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

## Separate machines

The same temporary build ran on separate 8-core machines with TLS, in three alternating rounds. The nodes restarted for each
run, so the leader varied. Each cell lists the runs in order. Latency is for 400 pushes at 20 a second beside 100 long polls,
and throughput for 102,000 pushes in a closed loop on 240,000 rows.

| Disabled | Median, ms | p99, ms | Pushes a second |
|---|---|---|---|
| Nothing | 9.89, 8.76, 10.47 | 12.57, 10.93, 15.87 | 15,434; 18,253; 20,099 |
| Polling | 9.45, 10.87, 12.51 | 13.46, 14.38, 18.73 | 12,806; 12,944; 15,884 |
| Polling and `block_in_place` | 9.30, 10.48, 10.45 | 11.21, 14.43, 14.14 | 21,416; 13,727; 12,156 |
| Polling and answering pushes before long polls | 9.75, 11.72, 10.95 | 11.94, 15.70, 15.33 | |
| Polling and the apply on the Raft worker | 9.65, 10.48, 19.10 | 12.19, 13.09, 39.55 | |
| Polling and the callback | 9.69, 10.30, 10.82 | 12.43, 14.27, 16.06 | 17,926; 17,060; 14,207 |
| Polling and the merge pool | | | 12,264; 14,316; 7,184 |

- **Polling stays**, although the context switches had suggested deleting it. It won all three pairs in throughput and two
  in the median. The evidence is weak, because other variants without polling overlap it.
- **`block_in_place`, answering pushes first and the callback are deleted.** None shows a gain, and the callback lost two of
  three pairs in throughput, although it saved two context switches. Commit 145b95e has the callback.
- **The merge pool and the apply on the Raft worker stay, undecided.** Each has one much worse run without it, which may have
  been disturbed. The latter saves 5 system calls of 68.

The resulting combination was not itself measured on separate machines.
