# A migration recomputed a step under the clone's lock

## Who found it

The migration report, by a model.

## How it showed

`migration/switch_recomputes_under_lock`: with one unpushed row and a window function, a commit waited for half of `migrate`.

## Cause

The store computes a published migration on the remote's rows. The clone's own work was propagated only during the switch.

## Fix

`migrate` first merges its commits, and then its uncommitted changes, with the remote's state in memory, and propagates the run to both
without the lock. The switch starts from those runs.

## Attempts that failed

None.

## Cost

The unpushed commits are merged twice. A write to a recomputed input during that time still repeats the step under the lock, and so
do the steps of local tables.

## Tests

`a_step_is_recomputed_for_unpushed_work_while_the_clone_is_not_locked` in `client/tests/client/migrations/publication.rs`.
