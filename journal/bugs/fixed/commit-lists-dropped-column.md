# A commit of f550863 that listed a dropped column could not be delivered

## Who found it

A model tester suspected it, and a model reproduced it with the binary of f550863.

## How it showed

A script read a column, dropped it and inserted a row. After the upgrade, both `push` and `reset` failed with "commit ... is invalid: issues has no column 1".

## Cause

f550863 listed the dropped column among those that the insert had read. [The earlier fix](read-of-dropped-column.md) only kept new commits from doing so.

## Fix

Validation accepts a dropped column among the read columns of an insert or a bulk write. Merges only test whether those lists have a column of the table.
An ID that the table never had is still refused.

## Attempts that failed

None.

## Cost

None. No format changes.

## Tests

`insert_that_lists_a_dropped_column_as_read_is_accepted` in crates/history/tests/history/hostile.rs. There is no script, because CI does not build
f550863 and 0.1.0 does not make such a commit. A clone that f550863 wrote was pushed once, with the expected rows.
