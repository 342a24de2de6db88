# `branch -d` deleted the last copy of a lost branch without the remote's confirmation

## Who found it

A tester of the operator's tools, a model.

## How it showed

`remote/branch_d_with_refused_token_deletes_last_copy` and `remote/branch_d_after_failed_recovery_deletes_last_copy`. The same
happened offline.

## Cause

Every error counted as a confirmation, and a branch with an unfinished recovery has no last upstream entry to ask for.

## Fix

A pushed branch that is not merged is deleted only if the remote confirms its entry, and no recovery of it is unfinished.

## Attempts that failed

None.

## Cost

Offline, such a branch needs `-D`.

## Tests

`branch_is_not_deleted_unless_the_remote_confirms_its_commits` in `crates/client/tests/client/backups.rs`.
