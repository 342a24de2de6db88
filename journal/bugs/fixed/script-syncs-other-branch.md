# `sql --commit --sync` could sync another branch

## Who found it

The tester of the clients, a model.

## How it showed

If another process switched branches just after the commit, the command pushed that branch and exited with 0.

## Cause

The script released the clone's lock, and the sync took whichever branch was current.

## Fix

The script reports its branch. The sync compares it under the lock, and fails with `cancelled` as it does for a later switch.

## Attempts that failed

None.

## Cost

`ScriptReport` has a new field, and `Repository` the method `sync_script`.

## Tests

`sync_of_a_script_fails_if_another_process_has_left_its_branch` in crates/client/tests/client/revision_names.rs, and the script
clone/sql_sync_pushes_other_branch.sh, which can miss the fault but cannot fail without it.
