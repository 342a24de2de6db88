# An import stored equal content twice under `ON DUPLICATE FAIL`

## Who found it

The tester of the clients and connectors, a model.

## How it showed

An export had `ada` under ordinal 1. With a further line `ada` without a key, the import stored both.

## Cause

A line without a key was compared with the existing rows, and with the file's record of ordinal 0 only.

## Fix

It is compared with every record of the file that has one of its ordinals.

## Attempts that failed

None.

## Cost

One range check for each record with a supplied key that follows a derived one.

## Tests

`line_without_a_key_is_a_duplicate_of_a_line_with_any_ordinal`, and the script `sql/import_duplicates_content_under_fail`.
