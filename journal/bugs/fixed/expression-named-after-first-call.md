# An expression took the name of its first call

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`SELECT count(*), count(*) - count(owner)` had two columns named `count`, so a driver that keys rows by name returned the wrong number.

## Cause

Any name that started with `word(` and ended with `)` counted as one call.

## Fix

The parentheses are matched, and only `FILTER` and `OVER` may follow the call.

## Attempts that failed

None.

## Cost

None.

## Tests

`expression_is_not_named_after_its_first_call`, and the script `sql/expression_takes_name_of_first_call`.
