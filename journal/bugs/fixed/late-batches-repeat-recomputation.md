# Each batch of late commits ran a migration again

## Who found it

The [independent check of batches and of the leader's work](../../checks/testing-the-fixes-of-the-leader.md), by a model. [Merging in batches](merge-holds-all-commits.md) had caused it.

## How it showed

A clone had 12,000 unpushed late commits behind a migration with a window function over 300,000 rows. The earlier release build pulled in 28 s of CPU time, as it did with 4,900 commits.
A debug build with batches was stopped after four minutes. The rows were right in the smaller cases that finished.

## Cause

A statement that cannot propagate incrementally runs again in full for each merge with a late change, and each batch is a merge.

## Fix

A series is merged at once if a late commit of it passes such a migration. In the script, the pull with an update in each of 12 batches needed five times the CPU time of one with an update in the first, and now needs the same.

## Cost

Such a series is [held in memory](../open/long-backlog-memory.md) again, even if its commits write no table that the statement reads. A large group of an incremental `GROUP BY` is still read for each batch; that was not timed.

## Tests

`migration/late_batches_repeat_recomputation`.
