# `sync --migrate --on-conflict theirs` could fail for good

## Who found it

The independent checks of migrations and of daily use, by models. The third case showed in the test of the fix.

## How it showed

An unattended agent failed with `constraint` at every attempt, and delivered nothing.

1. It had a plain conflict from before the upgrade, and the admin had corrected a duplicate before publishing a UNIQUE index. The clone migrated its stale rows.
2. One of its commits violated a constraint that the migration added. The failure was recorded as a conflict, which only a manual `resolve` decided.
3. That commit was two versions old. Then no conflict was recorded at all, so the hint led nowhere.

## Cause

The pull before a migration stops at any conflict, because a later commit may end it, and nothing applied the policy when the migration then failed. In the third case, the merge that records the conflict was
not allowed to load the older version, and its error was ignored.

## Fix

After a migration has rejected rows, a sync with a policy pulls up to the upgrade with that policy and migrates again. If that fails too, it treats the recorded failures as a refusal of the remote, which the policy resolves
like any other. It repeats that only while it resolves something. `ours` cannot win against a constraint, and stops with the conflict. The recording merge may load older versions.

## Attempts that failed

The first version passed both reported scripts. A variant with two failing migrations exposed the third case.

## Cost

None for a migration that succeeds. A failing one is attempted up to three times, each as a propagation of the store's result. The third case can make a request while it holds the clone's lock.
Uncommitted and local rows that break a migration are still an error, which names them.

## Tests

`migration/sync_migrate_ignores_conflict_policy`, `theirs_does_not_finish_sync_with_failing_migration` and `theirs_finishes_sync_through_two_failing_migrations`.
