# A recovery can misidentify a branch

## Who found it

A model tester of the fixes.

## How it showed

1. A lost branch merged into a deleted one of its name. Both had started from a deleted branch that the clone had pushed but not pulled.
2. `push --recover` refused a branch that had only merged `main` at the time of the backup. Nothing is lost, and the hint works.

## Cause

Branches have no ID, so `require_same_branch` compares commits. In case 1 the source's commit probably counts as the lost branch's own, because it was
pushed without a header. Case 2 is a regression of [ignoring copied commits](bug-recovery-merges-branch-of-deleted-source.md).

## Fix

None yet. That change stays, because the silent merge that it prevents is worse than the refusal.

## Attempts that failed

None was made.

## Cost

None.

## Tests

`remote/recovery_merges_deleted_branch_with_unpulled_source` and `remote/recovery_refuses_branch_that_began_with_merge` are expected failures.
