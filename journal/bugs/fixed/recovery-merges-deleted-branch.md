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

That commit could be an unpulled one of `main`, which the deleted branch had inherited, as another model tester showed
(`remote/unpulled_commit_of_main_hides_deleted_branch`). The check now reads the entries that only the backup's branch has inherited from
`main`, and skips their commits.

## Cost

Up to six more requests. If the clone has never pulled its branch and the backup has none of its commits, the logs do not show whether
the branches are the same (`remote/unpulled_branch_is_recovered_into_deleted_one`). That recovery is refused too, and the hint says how
to merge the two. Branches that started from a third one are told apart by the index at which the backup's branch starts.
An earlier restore leaves such an index too (`remote/second_restore_refuses_recovery_of_same_branch`), so another branch must also have
the common entry, which can take two requests for each branch.

They still merged if the clone's log lacked the start of its branch. No check of the logs can fix that, so
[branches now have IDs](recovery-misidentifies-branch.md).

## Tests

`lost_branch_is_not_merged_with_a_deleted_one_that_has_its_name_in_the_backup` and
`unpulled_branch_without_a_commit_in_the_backup_is_recovered_in_place_only_if_it_is_the_same` in `crates/client/tests/client/backups.rs`.

A model tester of the fixes found that the two branches still merged if the branch from which both started was deleted before the backup.
See `recovery-merges-branch-of-deleted-source.md`.

`earlier_restore_does_not_count_as_the_start_of_a_recovered_branch` in `backups.rs` tests the recovery after a second restore.
