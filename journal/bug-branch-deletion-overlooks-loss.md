# `branch -d` overlooked two kinds of loss

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/branch_d_after_forced_recovery_deletes_last_copy` and `remote/branch_d_after_recreated_database_deletes_last_copy`: the
command deleted the only copy of a pushed branch that the remote had lost.

## Cause

An absent branch counts as deleted by a user unless the remote reports a restore or a forced recovery. The remote reported a
forced recovery only after its next write, and another database under the same name reports none.

## Fix

The leader's status includes a forced recovery that it has yet to mark. The command also compares the database's ID.

## Attempts that failed

None.

## Cost

None.

## Tests

`pushed_branch_of_a_recreated_database_is_not_deleted` in `crates/client/tests/client/sync/remotes.rs`, and
`diverged_node_cannot_take_over_a_cluster_that_has_a_leader` in `crates/server/tests/remote/failover.rs`.
