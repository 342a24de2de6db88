# `RETURNING` reads `'now'` in a common table again

## Who found it

A model that tested the latest fixes.

## How it showed

An `UPDATE` stored a time from a common table with `strftime(..., 'now')`, and `RETURNING` read a later one from that table.

## Cause

`RETURNING` is a separate SQLite statement, and [the refusal](bug-returning-recomputes-common-table.md) covers only random values. `now()` is not affected.

## Fix

In a new DML statement that has `WITH` and either `RETURNING` or an upsert, a date function whose time is the literal `'now'` or is omitted reads one
time for the whole statement. So do `CURRENT_DATE` and `CURRENT_TIME`. `now()` could not replace them, because it is the start of the transaction.

## Attempts that failed

None. A model tester found that the refusal of such a migration now names `anabranch_clock()` instead of the user's call.
`migration/migration_error_names_internal_clock_function` is an expected failure.

## Cost

SQLite's clock is still read for `'subsec'` as a time, and for `'now'` as a parameter or as data.

## Tests

`returning_and_upserts_read_the_same_clock_as_their_common_table` in crates/sql/tests/sql/dml.rs, and the script sql/returning_reads_clock_of_common_table_again.sh.
