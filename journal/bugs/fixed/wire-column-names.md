# `serve` cut column names that end in parentheses

## Who found it

The clients report, by a model.

## How it showed

`sql/wire_column_name_truncated`. `"cost(usd)"` and `"cost(eur)"` were both `cost`, so a driver kept only one value.

## Cause

Any name of the form `word(...)` was taken for a call.

## Fix

A name is shortened only if the statement has that call, and no quoted name like it.

## Attempts that failed

None.

## Cost

A view's unaliased call now has its stored name, such as `count(*)`. No format changes. The speed was not measured.

## Tests

`only_the_name_of_a_call_is_shortened` in the pgwire crate.
