# Times and dates as JDBC binds them gave wrong rows

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`date_function_ignores_time_parameter` matched no row, and `date_parameter_with_offset_changes_day` stored the previous
day.

## Cause

SQLite's date functions return NULL for an offset without minutes. `2026-03-01 +01` is a day for PostgreSQL's `date` and
an instant for its `timestamptz`, and a column here does not say which it was declared as.

## Fix

A parameter in such a spelling is respelled for a date function. `$1::date` is described as `date`, which ignores the
offset. Without a cast or a declared type, a date with an offset other than zero is refused.

## Attempts that failed

At first one `$1::date` made the parameter a date in all its uses, which dropped its time of day
(`date_cast_truncates_other_uses_of_parameter`, by an independent tester, a model). Now every use must be such a cast.

Ignoring the offset was rejected on paper: a client west of UTC would read its own date back as the previous day.

## Cost

JDBC's `setDate` outside UTC needs `?::date`. No format changes. The speed was not measured.

## Tests

`date_function_reads_a_parameter_whose_offset_has_no_minutes` in the sql crate, and
`untyped_date_with_an_offset_keeps_its_day_or_is_refused` in the pgwire crate.
