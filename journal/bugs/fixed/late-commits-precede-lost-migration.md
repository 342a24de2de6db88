# A recovery pushed late commits before their lost migration

## Who found it

A tester of the operator's tools, a model.

## How it showed

`remote/resolved_late_conflict_blocks_recovery` and `remote/recover_refuses_published_conversion`: the migration failed on the
remote in every attempt.

## Cause

All leading commits of the old version went before the upgrade, also those that had followed it. The migration then ran without
their resolution, or checked them as rows that a new migration must keep.

## Fix

For an upgrade that was published, only the commits that preceded it in the lost log go first.

## Attempts that failed

None.

## Cost

None. A lost migration of an earlier release still meets the stricter checks of a new one.

## Tests

`late_commits_follow_a_lost_migration_again` in `crates/client/tests/client/backups.rs`.
