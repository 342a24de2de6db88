# A CSV import took a title of column names for the header

## Who found it

The independent check of the fixes of operations, by a model. It compared imports with the earlier build.

## How it showed

A file with the title `Name | Status` above the header `id,name,status` was refused, although the manual says that titles are skipped. No release has this bug.

## Cause

[The fix for quoted lines](quoted-line-becomes-header.md) made the first record of several fields that all name columns the header, whatever followed it.

## Fix

Such a record yields to a later one that has only names of columns, has more of them, and would not be a valid row below it.

## Attempts that failed

The first version lacked the last condition. By reading, it would have taken the valid row `name|owner|status,` for the header, and skipped the rows above it.

## Cost

None.

## Tests

`sql/import_takes_title_of_column_names_as_header`.
