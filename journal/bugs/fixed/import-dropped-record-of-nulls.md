# A CSV import skipped a record of NULLs

## Who found it

The independent test of an earlier fix, by a model.

## How it showed

The record `,` was skipped without a notice if the file omitted a content key or a key with a default.

## Cause

Only a table with a hidden key counted as able to hold an empty row.

## Fix

So does one whose every key column is a content key, or has a default and is not in the file.

## Attempts that failed

None.

## Cost

The padding of a spreadsheet becomes rows in such a table, as it does in one with a hidden key.

## Tests

sql/import_drops_record_of_nulls.sh.
