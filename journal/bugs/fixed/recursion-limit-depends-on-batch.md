# Clones could not reproduce a migration with a recursive subquery

## Who found it

The independent check of migrations, by a model.

## How it showed

Rows that together exceeded the instruction limit arrived separately. The remote accepted them, and a clone that ran the migration on all of them failed.

## Cause

The limit applied to each batch of source rows, and a propagation has other batches than a bulk run.

## Fix

A batch that fails is halved, and only the failure of a single row counts. The first row is tried alone before that, because all rows can share a recursion that does not end.

## Attempts that failed

None.

## Cost

A shared endless recursion runs twice before it fails. One that only a single row reaches runs once more for each halving. Not timed.

## Tests

migration/recursion_limit_depends_on_batch.sh.
