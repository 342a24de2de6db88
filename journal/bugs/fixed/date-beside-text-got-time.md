# A date that was an alternative to text was stored with a time

## Who found it

[The test of the fixes of commit modes](../../checks/testing-the-fixes-of-commit-modes.md), by a model.

## How it showed

`SET day = coalesce(?, day)` with a Python `date` stored `2026-03-01T00:00:00.000000Z` in a `TEXT` column. So did `CASE`, and a cast with `::date`.

## Cause

A date is held as a timestamp, and lost its time only if the whole stored value had the type `date`.

## Fix

Where `coalesce`, `CASE` or a compound query combines a date with text, the date becomes its text at that point, so the result is also right behind a subquery and in a concatenation.
A text parameter beside a date is normalized to a time before its use is known, so the assignment to a `TEXT` column takes that back.
`max(day, ?)` selects by the normalized values, and is refused for a `TEXT` column with the hint to cast. So is a view's column that mixes both.

## Attempts that failed

A conversion only at the assignment was rejected on paper, because it cannot reach a column of a subquery.

## Cost

A query for such an expression returns the date without a time too. Views, constraints and migrations of earlier dialects keep their results.
New views kept the time too, which was [fixed later](date-beside-text-in-view.md).

## Tests

sql/python_date_in_coalesce_is_stored_with_time.sh, and `date_that_is_an_alternative_to_text_is_stored_without_a_time` in crates/sql/tests/sql/postgresql_syntax.rs.
`extracted_text_is_stored_unless_the_migration_was_applied_in_an_earlier_dialect` has the earlier dialect.
