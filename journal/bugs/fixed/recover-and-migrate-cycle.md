# After a restore and an upgrade, two hints named each other

## Who found it

The operator report, by a model.

## How it showed

`remote/recover_and_migrate_hint_cycle`. `push --recover` said to run `migrate`, and `migrate` said to run `push
--recover`.

## Cause

`migrate` first pulls up to the upgrade. The clone's commits descend from grafts that the remote has only after that
entry, so the pull failed.

## Fix

`migrate` then switches without pulling, as it does after a conflict.

## Attempts that failed

None.

## Cost

None.

## Tests

`recent_clone_migrates_and_recovers_after_an_upgrade_of_the_restored_remote` in `crates/client/tests/client/backups.rs`.
