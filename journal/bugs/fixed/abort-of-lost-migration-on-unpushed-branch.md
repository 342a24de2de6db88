# A lost migration could not be aborted on an unpushed branch

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/abort_fails_on_unpushed_branch_after_restore`: `migrate abort` failed with `not_found`, and the branch's commits could not
be merged.

## Cause

The abort looked for the last common entry on the remote branch with the local branch's name.

## Fix

It uses the branch's upstream, which is the branch that it started from.

## Attempts that failed

None.

## Cost

None.

## Tests

`lost_migration_is_aborted_on_a_branch_that_was_never_pushed` in `crates/client/tests/client/backups.rs`.
