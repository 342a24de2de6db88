# `migrate` continued on the branch to which another process had switched

## Who found it

The tester of the clients, a model.

## How it showed

After a switch during its request to the remote, `migrate` failed with `history_mismatch` and advised `push --recover`. With migration files, it
migrated the other branch and reported success.

## Cause

It listed the migrations for one branch, and applied them to whichever was current.

## Fix

It checks the branch before each migration and again under the lock that marks it, and fails with `cancelled`.

## Attempts that failed

None.

## Cost

A switch directly after the last migration also gives `cancelled`. The repeat changes nothing.

## Tests

`migrate_is_cancelled_if_another_process_has_left_its_branch` in crates/client/tests/client/revision_names.rs, and the script
migration/switch_during_migrate_reports_history_mismatch.sh.
