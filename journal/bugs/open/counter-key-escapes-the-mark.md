# Some keys from a counter escape the mark of a computed insert

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

Two clones each took a number with `RETURNING` and wrote an equal row with `REPLACE`. The rows became one without a conflict. So did rows whose key came from a counter under `GROUP BY`, or from `count(*) OVER ()` of another table.

## Cause

The statement's text decides whether a key identifies its row, and it takes `REPLACE` and grouping for evidence of that.

## Attempts that failed

None was built. Marking each `REPLACE` after a query would stop equal idempotent writes.

## Tests

merge/returned_counter_key_with_replace_fuses_rows.sh is an expected failure.
