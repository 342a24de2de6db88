# A lazy clone could not merge a deleted remote branch

## Who found it

The tester of the core, a model.

## How it showed

Once the root had expired, `merge` failed with `root_expired`, so the branch's pushed commits and its later ones could not be delivered.

## Cause

The clone retained only the log after its last pulled entry. A merge reads the log back to the fork, and no node rebuilds the root of a deleted branch.

## Fix

On a branch other than `main`, a clone that writes retains the entries that each pull adds. A root's log is a canonical tree, so the earlier leaves stay in it. A conflict also reads the
branch's rows. If the remote branch is gone, the merge computes them from its commits and from the target's state at the fork, which the remote can rebuild.

## Attempts that failed

Retaining the log alone delivered the commits only if the merge had no conflict. Retaining the written rows too was rejected, because each sync would fetch their paths.

## Cost

Such a clone stores the log of that branch, and a pull fetches the entries that the 256 KiB of its reply lack. A pull that has missed over 256 entries retains none, so that its cost
stays bounded. After that pull, or on a branch that another clone has started, the entries exist nowhere. `merge` then says so, and its hint names `show`. A conflict with a pushed branch costs one more request. It was not timed.

## Tests

In clone/: lazy_clone_cannot_deliver_work_of_deleted_branch.sh, lazy_clone_merges_shared_branch_after_its_deletion.sh and
lazy_clone_without_log_prints_commits_of_deleted_branch.sh.
