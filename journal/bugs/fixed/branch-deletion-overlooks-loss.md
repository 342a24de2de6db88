# `branch -d` deleted the last copy of a pushed branch

## Who found it

The model testers of the operator's tools and of the core.

## How it showed

`remote/branch_d_after_forced_recovery_deletes_last_copy`, `remote/branch_d_after_recreated_database_deletes_last_copy` and
`clone/branch_d_deletes_last_copy_of_deleted_remote_branch`: the remote no longer had the branch, and the command succeeded.

## Cause

An absent branch counted as deleted on purpose unless the remote reported a restore or a forced recovery. The remote reported a
forced recovery only after its next write, another database under the same name reports none, and another user can have deleted
the branch.

## Fix

The command needs proof: another local branch has the commits, or the upstream has the branch's last entry in the same database.

## Attempts that failed

Adding an unmarked forced recovery to the leader's status did not make the first script pass, and does not cover the third.

## Cost

If a branch was merged and deleted on the remote, its local copy can be deleted only after a pull, or with `-D`.

## Tests

`last_copy_of_a_deleted_remote_branch_is_not_deleted` and `pushed_branch_of_a_recreated_database_is_not_deleted` in
`crates/client/tests/client/sync/remotes.rs`, and `diverged_node_cannot_take_over_a_cluster_that_has_a_leader` in
`crates/server/tests/remote/failover.rs`.
