# A lazy clone of a retired version could not pass a migration that fills a local table

## Who found it

The model that tested the fixes of lazy clones and claims.

## How it showed

A clone whose only work was an acknowledged claim was refused with `schema_version`, and the hint to make a new clone abandoned its local rows and uncommitted
changes. With over 100,000 rows, `migrate` failed with `limit` and named `fetch --complete`, which failed and named `migrate`. With an expired root it failed with `root_expired` at every attempt.

## Cause

The [earlier fix](lazy-local-statement-read-retired-rows.md) counted a pushed commit as work that the remote's rows lack, and its entry as a missed one. Its fallback
to the clone's own rows kept the limit on fetched rows, although no command can download a retired version. Its refusal had no way out.

## Fix

The remote's rows serve whatever work the clone has, because they include the pushed commits and the others are undeliverable. The clone's own rows count as complete if
it has as many commits as the remote had at the upgrade, and a run on them has no row limit. If neither is exact, the refusal lasts until the user creates the branch
`local-tables-of-version-N`. The [decision](../../decisions/local-statements-without-exact-rows.md) has the options.

## Attempts that failed

None.

## Cost

The run on the clone's own rows fetches each table that the migration reads. It was not timed.

## Tests

In migration/: lazy_clone_with_pushed_commit_cannot_migrate_after_retirement.sh, large_step_keeps_retired_lazy_clone_from_migrating.sh,
lazy_clone_with_work_fills_local_table_after_retirement.sh and lazy_clone_without_exact_rows_migrates_after_backup_branch.sh.
