# A copied integer key made equal inserts conflict

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

After the mark of computed inserts was added, two clones conflicted when both added to a `MERGE SUM` total with `INSERT ... SELECT day ... ON CONFLICT DO UPDATE`, or both moved one row out of a staging table. Those had joined before.

## Cause

Each integer that is no key counted as a counter, and so did the key of a local table. `DO NOTHING` was the only exempt upsert, and only the outermost `DISTINCT` was seen.

## Fix

An upsert that sets only columns with a rule is exempt. So are a `DISTINCT` in a subquery, an `EXCEPT`, and a row that is copied with other cells from a table without a key or with the same key.

## Attempts that failed

None. `UNION` stays marked, because it is also a way to write several rows with keys from a counter.

## Cost

A counter without a merge rule in a table without a key is not detected if the insert copies another cell of that table.

## Tests

merge/equal_upserts_and_staged_rows_conflict.sh and `inserts_of_one_row_join`.
