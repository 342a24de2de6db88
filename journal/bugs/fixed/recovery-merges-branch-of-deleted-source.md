# A recovery took a copied commit for evidence of the same branch

## Who found it

A model tester of the fixes in `recovery-merges-deleted-branch.md`.

## How it showed

A backup held a deleted branch, and a lost branch had reused its name. Both had started from a third branch, which was deleted before the backup.
`push --recover` merged the two. The same happened if both had begun with a merge of the same commit of `main`.

## Cause

`require_same_branch` accepts the backup's branch if it has the first commit of the lost one. It skipped only commits that were inherited from `main` by a fork.

## Fix

It now skips all commits up to the start of the backup's branch, commits that a header marks as copied from another log, and pulled entries
that the clone has itself copied to the lost branch. A common entry among the latter counts as inherited.

## Attempts that failed

None.

## Cost

After several restores, the same branch can be refused too, if the clone has not pulled it and the backup has none of its commits since the previous
restore. The hint then recovers it under another name.

## Tests

`crates/client/tests/client/reused_branch_names.rs` and `remote/recovery_merges_deleted_branch_whose_source_is_deleted`.
