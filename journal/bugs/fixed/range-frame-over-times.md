# A `RANGE` frame ignored its offset over times

## Who found it

The tester of the clients, a model.

## How it showed

`count(*) OVER (ORDER BY created_at RANGE 86400 PRECEDING)` counted only the rows with the same time.

## Cause

SQLite holds a time as text, and applies no offset to text. The check for arithmetic on a TIMESTAMP did not cover frames.

## Fix

New SQL is refused if such a frame is ordered by a TIMESTAMP or by the text of a date function. The error names `unixepoch()`.

## Attempts that failed

None.

## Cost

Stored views and published migrations keep their results.

## Tests

`range_frame_with_an_offset_is_refused_over_times` in crates/sql/tests/sql/type_mismatches.rs, and the script sql/range_frame_ignores_timestamp_offset.sh.
