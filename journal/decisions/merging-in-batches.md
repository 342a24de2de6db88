# Merging a long series in batches

## Problem

The memory of a clone's merge [grew with its commits](../bugs/fixed/merge-holds-all-commits.md), by eleven times their size and 8 kB for each. [One entry](large-backlogs.md#long-entries) had been chosen because a prefix
of a series may have no merged state. Nearly every prefix has one, though.

## Design

A series of more than five batches is tried as one entry for each batch of 1,000 commits or 4 MiB. A batch ends with an entry of the source, so a copied commit stays with its header. If any batch has a conflict or a repeated commit,
all are discarded and the series is merged at once. So are series that need a graft or an unpublished migration, those of a lazy clone, and those whose late commits [pass a migration that runs again in full](../bugs/fixed/late-batches-repeat-recomputation.md). Choices therefore see the same merge as before.

## The timeline

Each commit looks up the writes that its author had not seen. That range of the log has all earlier batches.

| Option | Result |
|---|---|
| A new timeline of the log for each batch | Quadratic: each one decodes the missed entries and all earlier batches again. Not built |
| One timeline that keeps the records of all batches | It holds every written value. Not built |
| **One timeline of the target for the rows of all batches, and the remote's write index for the batches** | Each entry is indexed once, and the index goes to the store at 16 MiB |

## What each step gained

Peaks in MiB of a debug build, for the pull of 144 MB and the merge of 32,000 commits. Their small cases need 180 to 250 and about 52.

| Step | Pull | Merge |
|---|---|---|
| One entry | 1,619 | 157 |
| Batches of 4,096 commits or 16 MiB | 425 | 93 to 101 |
| The log is read through a cache of 1 MiB, and nodes are written after each batch | 375 | 100 |
| Batches of 1,000 commits or 4 MiB | 339 to 368 | 85 to 91 |
| The merge has its own cache of 32 MiB | 213 to 250 | 80 to 88 |
| A batch without bulk writes and late commits runs on one thread | Not measured apart | 61 to 65 |

Two guesses were wrong. Writing the index after 1 MiB raised the merge's peak to 134 MiB, so it waits for 16. And the growth that remained for the pull was no leak of commits: a heap profile showed that each written node enters the
node cache, up to its 256 MiB. More than half of the merge's growth was freed memory in the heaps of 32 threads. One thread also needs 0.9 s of CPU time instead of 1.4.
