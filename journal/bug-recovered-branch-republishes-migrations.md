# A recovered branch published every migration again

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/lost_branch_after_irreproducible_migration_is_stuck`. In a database with an irreproducible migration, `push --recover` of
a lost branch failed and left a remote branch at version 1. So did the first push of a branch whose source had been deleted.

## Cause

A clone that held the whole log created an empty branch and filled it, without looking for a common entry.

## Fix

The branch starts from a common entry, as it does for a clone with a part of the log. It starts empty only if that entry's version
is retired.

## Attempts that failed

None.

## Cost

A few more requests. A branch at a retired version that follows an irreproducible migration must still be merged instead of
pushed, as the error says.

## Tests

`clone_with_the_whole_log_recovers_a_branch_without_publishing_its_migrations_again` in `crates/client/tests/client/backups.rs`.
