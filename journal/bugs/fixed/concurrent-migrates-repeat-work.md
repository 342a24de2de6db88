# The clones of a store each repeated its migration

## Who found it

The independent check of limits, by a model.

## How it showed

`storage/concurrent_migrates_repeat_propagation`: eight concurrent `migrate` commands needed 1,380 MB, against 350 MB one after another.
`storage/paused_migrator_releases_all_waiters`: 10 s after the migrating process was paused, all six waiters ran the whole rekey.

## Cause

Only the first run had a lock, and its timeout released every waiter at once.

## Fix

One lock covers the run and each propagation of the store's result, and exactly one waiter replaces a holder without a heartbeat. That change [was made for the large rollout](../../decisions/catching-up-a-build.md), before these scripts joined the tests.
A daemon that has replaced a paused process now also yields to a command that waits, because it runs at idle priority.

## Attempts that failed

None.

## Cost

A waiter is delayed by 10 s behind a paused run, and by 1 s behind a paused propagation.

## Tests

Both scripts, and `clones_that_migrate_at_once_bring_an_old_result_up_to_date_only_once`.
