# A report with two counts made later equal seeds conflict

## Who found it

[The test of the fixes of keys and cascades](../../checks/testing-the-fixes-of-keys-and-cascades.md), by a model.

## How it showed

Two clones had each once run `SELECT count(*) - count(color) FROM labels`. Their equal plain inserts into that table conflicted from then on.

## Cause

[Any arithmetic beside a count](key-from-query-fuses.md) counted as the computation of the next key.

## Fix

Sums and differences of only `count` and `sum` results count as a plain `count(*)` does. Any other operand, such as a number, a parameter or a column, is still an offset.

## Cost

A client that uses the sum of two counts as its next key is not detected, as one that uses a single count is not.

## Tests

`merge/difference_of_counts_stops_equal_seeds` and `plain_inserts_conflict_once_their_clones_have_asked_for_the_greatest_key`.
