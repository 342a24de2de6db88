# Local rows vanished with a switch or a deleted branch

## Who found it

The migration report, by a model.

## How it showed

- `migration/newer_branch_loses_local_rows`: after `switch -c work origin/main` to a newer version, local tables read as empty. After
  `branch -d main` and a pull, the rows were gone.
- `migration/merged_branch_loses_local_rows`: a row written on a branch of an older version was lost by `merge`, `branch -d` and `sync`.

## Cause

A clone keeps one set of local rows for each schema. Only `migrate` moved them to the next one, a missing set read as empty, and a pull
released the sets of schemas without a branch, whatever they held.

## Fix

`upgrade/branch_local_tables.rs` handles the two other ways to reach and to leave a schema.

- A switch to a schema that the clone has never had migrates the local tables there, from the last version that both chains share. Towards
  an older version it copies the tables that the migrations leave alone, and records the copy as the base of a later merge.
- `branch -d` finds the schemas that only this branch keeps. Each must be unchanged since it was last migrated, or since it was derived from
  one that stays. Otherwise the writes are merged into the current branch if no migration between them touches local rows, and the command
  is refused if one does. To tell, a migration now also records its input. The working set's encoding is unchanged.

A table that only got columns, indexes, constraints or other names is copied too, without the added columns. One whose rows a migration
wrote, or that lost a column, still starts empty on a branch of a version that the clone never had, because no migration runs backwards.

## Attempts that failed

None was built. Always migrating at `branch -d` was rejected on paper: a statement that fills a local table from synced ones would
run on the old branch's rows, and the merge would delete the rows derived from newer ones.

## Cost

The first switch across a migration with a local statement computes that migration under the clone's lock. It was not timed.

## Tests

`client/tests/client/migrations/local_tables.rs`.
