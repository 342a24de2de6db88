# A quoted number or time was compared as text

## Who found it

The report on admitted bugs (K19), by a model. It had no script.

## How it showed

`DELETE FROM t WHERE length(title) < '5'` deleted every row, and `datetime(at) < '2026-03-01T10:00Z'` matched later rows of that day.

## Cause

SQLite converts text only beside a column or a cast, and orders every number before any text. `datetime()` has a space where ISO 8601 has `T`.

## Fix

New statements and unpublished migrations refuse both comparisons, and the error gives the spelling that works. Published migrations and stored views keep SQLite's result.

## Attempts that failed

None was built. Converting the literal would give one text two meanings, because published migrations must keep their rows.

## Cost

One set of computed columns for each statement, not measured.

## Tests

`literal_that_would_compare_by_its_spelling_is_refused`.
