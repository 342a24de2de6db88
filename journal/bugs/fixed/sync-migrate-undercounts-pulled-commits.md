# `sync --migrate` did not count the commits between two upgrades

## Who found it
The independent check of the manual, by a model.

## How it showed
`pulled_commit_count` was 0 although a commit had arrived.

## Cause
The migration pulls up to each upgrade, and that report was dropped.

## Fix
The sync adds the commits that the branch has gained from the remote during the migration.

## Cost
Two reads of the state for each migration.

## Tests
`sync_migrate_undercounts_pulled_commits`.
