# Migrating a stale branch rolled back local rows

## Who found it

The tester of the core, a model.

## How it showed

`migration/stale_branch_migration_rolls_back_local_rows`: a migration moves a synced table to a local one. When a stale branch took
it after `main`, the local rows that only `main` had were deleted, and updated ones got their old values.

## Cause

The merge base was the first branch's result, so each synced row that the second branch lacked counted as a delete.

## Fix

The base is now the statement's result on those commits of the second branch that any migrated branch has (`upgrade/common_ancestor.rs`). The second branch thereby
adds only the effect of its own commits and local writes. Where both branches derive different changes of one row, the first result
stays. If the clone cannot compute the common state, the second branch adds only its local writes. If
the first result is that of an aborted attempt, its result replaces the first.

## Attempts that failed

The first version took the one ancestor with the most commits, and counted the branch of an aborted attempt as another branch. An
independent tester, a model, showed that both made a later write look concurrent, so a stale row stayed
(`third_branch_migration_keeps_stale_local_row`, `repeated_migration_copies_stale_uncommitted_row`).

The second version also replaced the first result if the branch had all commits of the others. That deleted the copies of rows which were
uncommitted during the first migration (`stale_branch_migration_deletes_local_row_of_uncommitted_write`, by another model tester).

Two rules were rejected on paper. Always keeping the first result fails if a topic branch tries the migration before `main`. Adding only the missing
rows brings back deleted ones.

## Cost

A second branch propagates the migration once more and runs its local steps three times, under the clone's lock. It was not timed.

## Tests

`a_second_branch_derives_local_rows_only_from_the_commits_that_the_first_lacks`,
`a_third_branch_derives_its_changes_to_the_rows_of_both_earlier_ones` and `a_migration_that_is_repeated_after_an_abort_derives_the_current_rows` in `client/tests/client/migrations/local_tables.rs`.
