# Python stored a `date` in a `TEXT` column with a time

## Who found it

The independent check of clients, by a model.

## How it showed

An upsert of `date(2026, 3, 1)` added the row `2026-03-01T00:00:00.000000Z` beside `2026-03-01`.

## Cause

The package passed a date as a timestamp, because no value has the type `date`.

## Fix

Each use of such a parameter gets the cast `::date`, as on the wire. The parser supplies the positions, so `?` as an operator and named parameters are counted as in the statement.
The cast is in the text, so it reaches the remote with a script.

## Attempts that failed

Passing the date as text was rejected on paper, because arithmetic and results would lose its type.

## Cost

A statement with a date is parsed once more for each call. An unnamed result column that has the parameter shows the cast in its name.

## Tests

sql/python_date_is_stored_in_text_with_time.sh, and `test_date_is_text_without_a_time_and_a_timestamp_at_midnight` in crates/python/tests/test_dbapi.py.
