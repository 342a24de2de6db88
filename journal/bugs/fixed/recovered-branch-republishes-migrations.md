# A recovered branch published every migration again

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/lost_branch_after_irreproducible_migration_is_stuck`. In a database with an irreproducible migration, `push --recover` of
a lost branch failed and left a remote branch at version 1. So did the first push of a branch whose source had been deleted.

## Cause

A clone that held the whole log created an empty branch and filled it, without looking for a common entry.

## Fix

The branch starts from a common entry, as it does for a clone with a part of the log. It starts empty only if the database has a
retired version, and the branch has no irreproducible migration.

## Attempts that failed

At first it started empty only if the remote refused the common entry. The model that tested this fix showed that the remote
instead moves a fork past the commits of a retired version, so the branch gained later commits of `main`
(`remote/recovered_branch_gets_later_commits_of_main`).

## Cost

A few more requests. A branch that cannot start empty still starts after the last commit of a retired version, as it does on a
first push.

## Tests

`clone_with_the_whole_log_recovers_a_branch_without_publishing_its_migrations_again` and
`branch_that_is_recovered_after_a_retirement_gets_no_later_commit_of_main` in `crates/client/tests/client/backups.rs`.
