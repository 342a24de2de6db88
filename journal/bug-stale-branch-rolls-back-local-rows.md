# Migrating a stale branch rolled back local rows

## Who found it

The tester of the core, a model.

## How it showed

`migration/stale_branch_migration_rolls_back_local_rows`: a migration moves a synced table to a local one. When a stale branch took
it after `main`, the local rows that only `main` had were deleted, and updated ones got their old values.

## Cause

The merge base was the first branch's result, so each synced row that the second branch lacked counted as a delete.

## Fix

The base is now the statement's result on the commits that both branches have (`upgrade/common_ancestor.rs`). The second branch thereby
adds only the effect of its own commits and local writes. Where both branches derive different changes of one row, the first result
stays. If the clone cannot compute the common state, the second branch adds only its local writes.

## Attempts that failed

None was built. Always keeping the first result fails if a topic branch tries the migration before `main`. Adding only the missing
rows brings back deleted ones.

## Cost

A second branch propagates the migration once more and runs its local steps three times, under the clone's lock. It was not timed.

## Tests

`a_second_branch_derives_local_rows_only_from_the_commits_that_the_first_lacks` in `client/tests/client/migrations/local_tables.rs`.
