# The memory of a merge with a conflict grows with its commits

## Who found it

The report on admitted issues, by a model. The case without conflicts [is fixed](../fixed/merge-holds-all-commits.md).

## How it showed

`merge/long_backlog_with_conflict_pull_memory`: a pull of a debug build that resolves one conflict needs 361 MiB with 36 MB of unpushed commits, and 1,381 MiB with 144 MB. No row is
wrong and no work is lost. A `sync` with a policy leaves plain conflicts to the leader, and then has nothing to merge.

## Cause

Such a series is [merged at once](../../decisions/merging-in-batches.md#design). So is one of a lazy clone, with an unpublished migration, with a commit that a graft replaces, or with late commits behind a migration that runs again in full.
A push also lists all unpushed commits, which takes twice their size.

## Fix

None yet.

## Attempts that failed

Keeping the batches before the conflict was considered and not built. A choice tells the sides apart by their positions, so it would take the merged batches for commits that both sides have, and could not discard their writes.

## Tests

Only the script, which fails.
