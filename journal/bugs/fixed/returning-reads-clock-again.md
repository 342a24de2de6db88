# `RETURNING` reads `'now'` in a common table again

## Who found it

A model that tested the latest fixes.

## How it showed

An `UPDATE` stored a time from a common table with `strftime(..., 'now')`, and `RETURNING` read a later one from that table.

## Cause

`RETURNING` is a separate SQLite statement, and [the refusal](returning-recomputes-common-table.md) covers only random values. `now()` is not affected.

## Fix

In every statement, each time argument that can be `'now'` passes through a function that gives it one time for the whole statement. So do `CURRENT_DATE` and
`CURRENT_TIME`. `now()` could not replace them, because it is the start of the transaction.

## Attempts that failed

The first fix replaced only the literal `'now'`, in DML with `WITH` and either `RETURNING` or an upsert. It missed parameters, data and cached views. It also applied to new
migrations, whose refusal then named `anabranch_clock()` (`migration/migration_error_names_internal_clock_function`).

## Cost

One more call for each date function of text. SQLite's clock is still read for `'subsec'` as a parameter or as data.

## Tests

`returning_and_upserts_read_the_same_clock_as_their_common_table` and `statement_reads_the_clock_once_wherever_now_comes_from`, and the script sql/returning_reads_clock_of_common_table_again.sh.
