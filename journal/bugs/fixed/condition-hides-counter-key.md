# A condition on the target table hid a key from a counter

## Who found it

[The independent test of the fixes of inserts and types](../../checks/testing-the-fixes-of-inserts-and-types.md), by a model.

## How it showed

Two clones took one key from a `MERGE SUM` counter with `WHERE EXISTS (SELECT 1 FROM jobs ...)` or with a quota. Their rows became one without a conflict.

## Cause

Every read of the target table in a condition counted as `WHERE NOT EXISTS`.

## Fix

The statement must also have `EXCEPT`, or a condition with `NOT`, `IS` or `= 0`.

## Attempts that failed

None.

## Cost

The test was syntactic, so an unrelated negation beside such a read hid the counter until [a later fix](counter-key-escapes-the-mark.md).

## Tests

merge/counter_key_beside_a_condition_fuses_rows.sh and `equal_inserts_with_computed_keys_conflict`.
