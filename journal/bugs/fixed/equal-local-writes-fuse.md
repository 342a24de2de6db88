# Equal writes to a local table at two versions counted once

## Who found it

The report on the project's journal and the report on leads, by models.

## How it showed

`migration/local_increment_lost_across_branches` and `migration/local_keep_inserts_fuse`. Two branches at different versions each ran
`total = total + 1`, or inserted an identical row under `ON DUPLICATE KEEP`. When the older branch migrated, one write was lost.

## Cause

Local tables merge three states of each row, without commits or reads, and equal results merged.

## Fix

Equal changes of a cell without a merge rule conflict, and so do equal inserts under `KEEP`. The migration stops and names the row.

## Attempts that failed

None was built. Giving the second row the next ordinal would also have to move the local rows that refer to it.

## Cost

Two idempotent assignments now conflict too. Undoing one of them lets the migration finish.

## Tests

`equal_local_writes_of_two_versions_conflict_until_one_is_undone` in `client/tests/client/migrations/local_tables.rs`.
