# A UTF-16 file was imported with NUL bytes

## Who found it

The tester of the clients and connectors, a model.

## How it showed

Each character of a TEXT cell had a NUL beside it, and the status was 0.

## Cause

NUL is valid UTF-8, and an inexact match of a column's name ignores it.

## Fix

A header with a NUL is refused, with the hint to save the file as UTF-8.

## Attempts that failed

None.

## Cost

None.

## Tests

`utf16_without_a_byte_order_mark_is_refused`, and the script `sql/csv_utf16_without_bom_imports_nul_bytes`.
