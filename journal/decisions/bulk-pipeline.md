# The bulk sort and build pipeline

## Problem

A rekey must rebuild a table of 50 million rows and its indexes in 30 s with 2 GiB, give the same root with
any limits, and repeat under 10% of its work after a kill.

## Design

| Choice | Rejected alternative (not built) | Reason |
|---|---|---|
| Sorted segments, merged by key ranges chosen afterwards | Scatter into partition files | Split keys would be needed before the keys are computed, and a checkpoint would sync every partition |
| Blocks in descending key order, freed by truncation | Punching holes | Works on any file system, and in the simulator |
| Checkpoint records as a list of chunks behind a state file | A separate log | The list is also the garbage collection pin, and has no torn tail |
| At most 256 tasks, whatever the threads and memory | Tasks sized by the limits | A job can resume with other limits |
| Segments with disjoint keys are chained into one run | Merge all segments | Time-ordered keys need no merge, and an extra merge pass is an ordinary stage |

## Measurements

Method: `tree_benchmark rekey DIRECTORY 12000000 32 2048`. Rows have about 150 bytes and get random keys. The job
builds the table, a reverse lookup and two indexes (2.1 GB), with checkpoints and syncs. The input was written
with direct I/O, so the page cache is cold. Other work shared the disk and the 32 cores (load average 9 to 30),
and identical runs differed by 50%. Waits are summed over threads, from temporary timers.

The first version took 9.5 and 14.1 s but under 100 core-seconds, so it was mostly waiting.

| Change | Wait before | Wait after | Whole job |
|---|---|---|---|
| Short spill reads share 256 KiB windows in the page cache, instead of 65,536 direct reads a stage | 51 s per index | 9 to 12 s | 14.1 to 14.0 s: the wait moved to the chunk writer |
| Four bulk writers instead of one | 133 s in the table stage | 22 s | 14.0 to 6.8 s |

Three more changes came together and were not measured apart: one writer per four threads, at most 32 commits
a stage, and no truncation of files under 8 MiB (each took about 1 ms). The final version took 5.8, 5.0 and 7.7 s,
68 core-seconds with generating the input, and at most 1.1 GB of memory. Scaled linearly, 50 million rows would
take 21 to 32 s. That is an extrapolation.

Two million rows gave the same four roots with 32 threads and 2 GiB as with one thread and 64 MiB.

## Mistakes

- **Split keys from the first keys of blocks.** They were free, but every segment then has its samples at the same
  quantiles, and the last range gets the last block of each. The crash test caught it: one kill repeated 10.3% of
  the counted work. Each segment now samples up to 256 records at pseudorandom offsets.
- **Caching the nodes that tasks write.** The tail of each part went through the node cache and filled it: 313 MB
  resident with a limit of 64 MiB. Without that it is 88 MB, which includes the cache that the input scan uses.
