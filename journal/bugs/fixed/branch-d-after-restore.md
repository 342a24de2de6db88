# `branch -d` deleted the last copy of a branch that a restore had lost

## Who found it

A tester, a model.

## How it showed

`remote/branch_d_deletes_last_copy_after_restore`.

## Cause

The command trusted the clone's record that the commits were acknowledged.

## Fix

If the current branch lacks some of the commits, the command asks the remote. It refuses if the database is absent, or
was restored and lacks the acknowledged entry.

## Attempts that failed

None.

## Cost

Two requests for a pushed branch that is not merged. The offline case is in `branch-d-without-confirmation.md`.
After a restore, an unmerged branch that a user has deleted on the remote needs `-D`.

## Tests

`pushed_branch_is_not_deleted_while_the_restored_remote_lacks_its_commits` in `crates/client/tests/client/backups.rs`.
