# Arithmetic on `date()` used only the year

## Who found it

The independent check of the clients, and a later tester of the clients, both models.

## How it showed

`date(t) >= current_date - 30` was true for every row, and `date(a) - date(b)` was 0 for two days of one year.

## Cause

Those functions yield text, of which SQLite's arithmetic reads the leading number. Only arithmetic on a TIMESTAMP was refused.

## Fix

New statements, migrations and views are refused through every interface, because a statement has one meaning. The error names intervals and `julianday()`. Stored texts keep their result.

## Cost

SQLite's idiom `date('now') - date(birth)` for a difference of years must be written with `strftime('%Y', ...)`.

## Tests

`sql/current_date_minus_days_subtracts_from_year` and `date_function_arithmetic_uses_year`.
