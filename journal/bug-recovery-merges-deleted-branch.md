# A recovery merged a branch with a deleted one of the same name

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/recover_merges_deleted_branch_of_same_name`: after a restore, `push --recover` and `sync` gave a branch the commits of a
discarded branch that had its name in the backup.

## Cause

A remote branch has only a name, and any common entry was enough for a recovery.

## Fix

The recovery is refused if the backup's branch has entries of its own, shares only entries of `main` with the clone's, and has not
received the clone's first lost entry in an earlier recovery.

## Attempts that failed

Asking only for the first lost entry refused a branch that an earlier recovery had delivered without its entries, as the model that
tested this fix showed (`remote/second_recovery_takes_same_branch_for_another`). The first commit of that entry now counts too.

## Cost

Up to six more requests. If the clone has never pulled its branch and the backup has none of its commits, the logs do not show whether
the branches are the same (`remote/unpulled_branch_is_recovered_into_deleted_one`). That recovery is refused too, and the hint says how
to merge the two. They still merge if the clone lacks the start of its log, or if both started from a third branch. Those cases need an ID for each branch, which was not built.

## Tests

`lost_branch_is_not_merged_with_a_deleted_one_that_has_its_name_in_the_backup` and
`unpulled_branch_is_recovered_under_a_new_name_if_the_backup_has_none_of_its_commits` in `crates/client/tests/client/backups.rs`.
