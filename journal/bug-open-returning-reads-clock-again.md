# `RETURNING` reads `'now'` in a common table again

## Who found it

A model that tested the latest fixes.

## How it showed

An `UPDATE` stored a time from a common table with `strftime(..., 'now')`, and `RETURNING` read a later one from that table.

## Cause

`RETURNING` is a separate SQLite statement, and [the refusal](bug-returning-recomputes-common-table.md) covers only random values. `now()` is not affected.

## Fix

None yet.

## Attempts that failed

None. It was found shortly before the release.

## Cost

None.

## Tests

The script sql/returning_reads_clock_of_common_table_again.sh, which is an expected failure.
