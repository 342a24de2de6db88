# A rollback to a savepoint hid a key from a counter

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it showed

A transaction inserted a row with a counter's value as its key, incremented the counter, rolled that back to a savepoint, and incremented it again. Two such rows became one.

## Cause

[The first increment](counter-key-escapes-the-mark.md) moved the insert's pending mark into the read log. The rollback restored that log, but not the pending marks.

## Fix

A savepoint keeps the transaction's sequences with its read log. An increment that is rolled back no longer marks a later insert either.

## Cost

A savepoint copies the pending marks.

## Tests

`merge/rollback_to_savepoint_hides_counter_key` and `an_advance_that_is_rolled_back_neither_marks_an_insert_nor_hides_a_later_one`.
