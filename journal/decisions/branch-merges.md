# Merging a busy branch in linear time

## Problem

Merging 4,800 commits of `main` into a branch took 641 MiB, ten times the memory of 1,200. Twelve minutes of the fleet
could not be merged at all.

A merge copies each entry of the other log as its commits and a header. A commit's ancestors are stored as a prefix,
ranges, and one pair for each chain of commits. The second commit of every sync added a pair, its header inherited it,
and every later commit inherited all pairs from its header.

## The ancestors of a copied commit

The options were compared on paper, and only the last was built.

| Option | Result |
|---|---|
| Drop a pair once a range covers its chain | One merge is linear. But each merge leaves a gap for the branch's own commits, so after m merges every commit has m ranges |
| Make the whole copied log one chain | A clone that pushes n times without pulling needs n ranges again |
| Let a commit refer to its header's set | The ancestor test would read storage, in every caller |
| **A second membership: the chain of the log's headers is the *source* of their commits** | One pair covers the copy up to any header, whatever lies in between |

The source is stored in the upper half of an integer that used to have 64 bits. Entries and index records without a
source keep their bytes, so no ID changes. A header that the other log had itself copied from a third uses ranges,
because a commit has only one source. Headers are untrusted, so a property test compares the stored sets with the
transitive closure, for forged headers and for copies that stop in the middle of an entry.

## Looking back to the fork

A copied commit has seen none of the branch's own commits, so its merge reads each row's writes back to the fork. Nearly
all of those are earlier copies. That made each batch of a push, and each repeated merge, slower than the last.

| Change | Effect |
|---|---|
| The search for the merge base stops at the last copied header | A repeated merge lists only new entries |
| A lookup names the copies that its commits have seen, and the node's index seeks past them | The 16th merge of 100 commits visits 216 records instead of 3,101 |
| The log stores an excerpt beside an entry that is mostly a copy, with the records of its other commits | A clone reads 76 kB for the 2nd such merge and 88 kB for the 30th, where the earlier entries have 725 kB |
| The late commits of the log are listed once for a merge, and a row's deletes once for the row | Both were listed for each incoming commit or write. Not measured apart |

Each merge still reads the branch's own commits since the fork, about 350 bytes for each earlier merge in that test.

Pushing a branch first creates it at the fork, which rewinds the write index. Removing records one batch at a time
rewrites most leaves for each batch. When more than a sixteenth of a partition goes, the remaining records are copied
instead. That was not measured apart either.

## Results

[The measurements](../checks/measurements-before-0.3.0.md#branch-merges) have the figures of `fleet branches`. An earlier build, without
the [throttle](node-memory.md), gave these CPU seconds for 30,000, 120,000 and 480,000 commits: 4.6, 14 and 47 for the
merge, 12, 89 and 450 for the push on the nodes, and 2.7, 12 and 58 for merging back. The load average was 60 to 180 on
32 cores during both series. Two connections sent the syncs, so there were 206,000 entries for 240,000 syncs.

## Partitions of the write index

The nodes' CPU time for each pushed commit was not flat: 0.52, 0.67 and 0.85 ms for the three sizes. A profile has no
function of the merge above 1%; the time goes to comparing, compressing and hashing tree nodes. These are the microseconds
for each commit by thread, from one run each with a load average above 300:

| Commits | Creating the branch, preparing pushes, background work | Replay on followers | Checkpoints | Raft | Pipeline |
|---|---|---|---|---|---|
| 30,000 | 265 | 126 | 56 | 58 | 32 |
| 120,000 | 272 | 136 | 74 | 60 | 37 |

Checkpoints grew most. The write index was one tree with random keys, so each checkpoint rewrote most of its leaves. That
is quadratic until the tree has more leaves than a checkpoint has records. Only the last option was built.

| Option | Result |
|---|---|
| Longer intervals between checkpoints | Memory grows with the push instead |
| Trees of a fixed size, by position, never merged | A lookup from position 0 reads thousands of trees after a year |
| Merges of ever larger trees | A checkpoint eventually waits for a copy of the whole index |
| **Trees of 131,072 records, merged at 8 and at 64 times that** | A full partition's records are copied at most twice more |

A lookup skips the partitions before its first position, and those that hold only copies that it has seen. Creating a
branch keeps the partitions before the fork and drops those after it unread. A test with partitions of 256 records
counts the bytes that checkpoints write for the index:

| Commits | One tree | Partitions |
|---|---|---|
| About 400 | 815,081 | 261,723 |
| 1,600 | 6,377,142 | 1,290,032 |

At 120,000 commits the gain is small. Development builds without and with partitions, run once side by side on a loaded
machine, took 93 and 88 CPU seconds on the nodes, with 83 and 74 microseconds of checkpoints for each commit.

The cost is that settling a commit in doubt, which looks back to position 0, reads one tree for each 8 million records
and up to 15 smaller ones.

Release builds on three idle 8-core machines then gave these milliseconds of node CPU time for each commit. The third
machine ran out of memory at the largest size, because the driver, three nodes and their files shared 32 GiB.

| Machine | 30,000 | 120,000 | 480,000 |
|---|---|---|---|
| 1 | 1.17 | 0.86 | 0.87 |
| 2 | 0.92 | 0.76 | 0.68 |
| 3 | 0.73 | 0.62 | No result |

The cost no longer grows. One tree was not run on these machines, so this does not show how much of that is due to the
partitions, and how much of the earlier growth was the load of that machine. The clone's push needs 3.4 GiB instead of
2.0 at the largest size. The likely cause is that it now records which of its commits a remote has.

## What remains

The tables also grow during a push, so a batch rewrites more of their leaves, up to one for each written row and index.
That part was not measured apart.

A clone needs about 8 kB for each commit of a merge that is not [made in batches](merging-in-batches.md). After a late commit, lookups at older versions do not skip copies, so
a repeated merge on a clone reads the earlier copies again.
