# The library stored another value than its parameter

## Who found it

The clients report, by a model.

## How it showed

`sql/library_parameter_silently_changed`. NaN became NULL, and a time in nanoseconds became the end of the year 9999.

## Cause

Only `serve` validated parameters.

## Fix

`Engine::execute` refuses a REAL or a TIMESTAMP that no column can hold.

## Attempts that failed

None.

## Cost

No format changes. The speed was not measured.

## Tests

`parameter_that_no_column_can_hold_is_refused` in the sql crate.
