# A computed bound of `24:00:00` precedes its day

## Who found it

A model that tested the latest fixes.

## How it showed

`created_at > $1 || ' 24:00:00'` matched the rows of that day.

## Cause

[The earlier fix](bug-end-of-day-beside-parameter.md) covers only literals and parameters. Other text keeps its space, which precedes the `T` of a TIMESTAMP.

## Fix

None yet.

## Attempts that failed

None. It was found shortly before the release.

## Cost

None.

## Tests

The script sql/computed_end_of_day_precedes_its_day.sh, which is an expected failure.
