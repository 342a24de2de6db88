# An SQLite import truncated nanoseconds without a notice

## Who found it

The independent check of clients, by a model.

## How it showed

Two times that differed in nanoseconds became equal.

## Cause

A `TIMESTAMP` column was exempt from the notice about changed values, because nearly all times change their spelling.

## Fix

A column gets a notice if a time has a digit other than 0 after its microseconds.

## Attempts that failed

None. Keeping such a column as `TEXT` would take the comparison of times from every database that Go's driver has written, and the manual lists this truncation for the type.

## Cost

None.

## Tests

sql/sqlite_import_truncates_nanoseconds_silently.sh.
