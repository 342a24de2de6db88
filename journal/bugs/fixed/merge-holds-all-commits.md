# A pull and a branch merge held all of their commits in memory

## Who found it

The report on admitted issues, by a model.

## How it showed

A pull needed 1,619 MiB with 144 MB of unpushed commits (`merge/long_backlog_pull_memory`). A branch merge needed 3.4 times the memory for eight times
the commits (`merge/branch_merge_memory_grows_with_commit_count`).

## Cause

Both listed all commits, a pull twice, and merged them as one entry. They then also held the timeline records, the changed rows, the new tree nodes and the encoded entry.

## Fix

A long series is streamed from its log and [merged in batches](../../decisions/merging-in-batches.md). These are the peaks of a debug build, in MiB:

| Case | Before | After |
|---|---|---|
| A pull with 36, 144 and 432 MB of commits | 348, 1,619, not run | 180, 213 to 250, 220 |
| A merge of 4,000 and 32,000 commits | 47, 157 (a release build) | 48, 61 to 65 |

## Cost

A pull with unpushed commits decodes them about twice as often. The long pull also writes its records and intermediate nodes, which are garbage afterwards: the clone grew by 3.7 times the
size of the commits, of which the log and the rows are two. The merge of 32,000 commits took 0.9 s of CPU time in a debug build, against 0.8 s in the earlier release build, on a loaded machine.
The row keys and the IDs of a series are still held, at about 160 bytes for a commit of one row.

A series with a conflict [is still merged at once](../open/long-backlog-memory.md), after the batches before that conflict.

## Tests

The two scripts, and `merge/long_series_merges_in_batches`. All 1,189 tests of the client also passed once with a patched build in which each entry was a batch and was written at once.
