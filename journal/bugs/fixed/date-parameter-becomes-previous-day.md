# A date parameter with an offset became another day

## Who found it

The tester of the clients and connectors, a model.

## How it showed

With JDBC's `setDate` west of UTC, `DELETE ... WHERE date(created_at) < ?` also deleted the given day. East of UTC,
`coalesce(?, current_date)` and a `VALUES` list stored the previous day.

## Cause

Such a value was refused only if the parameter's inferred type was TIMESTAMP. These parameters are text, and become a time later.

## Fix

Typing records each use that reads a parameter as a time, through alternatives and subqueries, and the refusal follows that record.

## Attempts that failed

Counting the argument of a date function as such a use. Those functions already read the value as its local day, so the refusal
would have taken away a use that works.

The tester also reported that `id = $1 OR title LIKE '%' || $1` sees `007` as `7`, and that `json_set` adds `$1::json` as a string. A refusal of
the first broke `parameter_with_two_readings_is_reported`, which pins PostgreSQL's behavior, and was undone. The second is SQLite's
meaning, on which stored views and migrations depend. The manual now states both.

## Cost

`Description` has the new field `time_parameters`.

## Tests

`date_with_an_offset_is_refused_wherever_it_becomes_a_time`, and the scripts `sql/date_function_compared_with_date_parameter` and
`sql/indirect_date_parameter_stores_previous_day`.
