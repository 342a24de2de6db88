# A recovery misidentified a branch

## Who found it

A model tester of the fixes.

## How it showed

1. A lost branch merged into a deleted one of its name. Both had started from a deleted branch that the clone had pushed but not pulled.
2. `push --recover` refused a branch that had only merged `main` at the time of the backup. Nothing is lost, and the hint works.
3. A clone whose log lacked the start of its branch recovered into a deleted one without any check.

## Cause

Branches had no ID, so the recovery compared commits. In case 1 the source's commit probably counts as the lost branch's own, because it was
pushed without a header. Case 2 is a regression of [ignoring copied commits](recovery-merges-branch-of-deleted-source.md).

## Fix

The creator of a remote branch gives it a random ID, which a backup keeps. A clone records it with its upstream whenever the remote confirms its last
entry, so a clone that continues on a recreated branch takes the new ID. `push --recover` compares the IDs before it sends anything, and creates a lost
branch again under its old ID, so that the next clone recognizes it.

The hint recovers the branch under another name. For a short log, that new branch started from the end of the branch with its source's name, which was
the deleted one. The source must now have the recorded ID too.

## Attempts that failed

None was built. Two places for the ID were rejected on paper: a first log entry, which a short log lacks, and a map in the clone's record of the
remote, which has no bound and does not follow a copied branch.

## Cost

Nine bytes in each sync reply and each local branch, clone state 4, and format 2 of a node's branch object.

## Branches without an ID

Those of earlier releases first kept the comparison by commits. Scripts with the released binaries then showed faults 1 and 3: a row of the lost branch was deleted without an error.

An ID that is derived from the branch's first own entry was rejected on paper, because a clone whose last contact was with the old release would still lack it.
The comparison tried to tell own commits from inherited ones, and four testers in a row had found a way to inherit one more. It is gone. The recovery now fails if the
backup's branch has any commit that the clone lacks, unless the remote has the clone's last entry, and if the clone's log does not reach the backup. That refuses the same branch more
often. Its hints recover it under another name, or export its rows.

## Tests

`crates/client/tests/client/reused_branch_names.rs`, and the scripts `remote/recovery_merges_deleted_branch_with_unpulled_source`,
`remote/recovery_refuses_branch_that_began_with_merge` and `remote/short_log_branch_is_recovered_into_deleted_one`.
The scripts `remote/released_*` cover branches without an ID. One test in `backups.rs` expected a false refusal of the
same branch, and now expects the rows that its hint had delivered.
