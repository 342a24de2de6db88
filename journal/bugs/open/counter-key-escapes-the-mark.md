# Some keys from a counter escape the mark of a computed insert

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

Two clones each took a number with `RETURNING` and wrote an equal row with `REPLACE`. The rows became one without a conflict. So did rows whose key came from a counter under `GROUP BY`, or from `count(*) OVER ()` of another table.
The [test of the testers' fixes](../../checks/testing-the-fixes-of-testers.md) added an upsert that assigns only columns with a merge rule, and whose conflict target is not the key.

## Cause

The statement's text decides whether a key identifies its row, and it takes `REPLACE` and grouping for evidence of that.

## Attempts that failed

None was built. Marking each `REPLACE` after a query would stop equal idempotent writes.

## Tests

merge/returned_counter_key_with_replace_fuses_rows.sh and merge/upsert_on_other_unique_column_hides_counter_key.sh are expected failures.
