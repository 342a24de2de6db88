# An underflow was stored as the smallest integer

## Who found it

The tester of the clients, a model.

## How it showed

`sql/integer_underflow_is_stored_as_minimum`.

## Cause

SQLite returns a result up to 1,024 below the smallest INTEGER as the REAL -2^63, which counted as a whole number in range.

## Fix

That REAL no longer converts to an INTEGER.

## Attempts that failed

None.

## Cost

A published migration that stored this REAL in an INTEGER column is now irreproducible, and keeps its result.

## Tests

The script and `subtraction_below_the_smallest_integer_is_refused`.
