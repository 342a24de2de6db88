# A blank line of a CSV file with one column became a row

## Who found it

[The test of the fixes of commit modes](../../checks/testing-the-fixes-of-commit-modes.md), by a model.

## How it showed

A list of names with an empty line, also at its end, gave a table with a generated key a row of NULL.

## Cause

A record of only empty fields is a row if the table can hold it, and with one column that record is a blank line. [An earlier fix](import-dropped-record-of-nulls.md) extended this from
tables without a primary key to those with a content key or a default key. `export` depended on it, because it wrote a single NULL as a blank line.

## Fix

A blank line is never a row. In a file with one column, the empty record is a single delimiter, which `export` writes and earlier imports skip. A spreadsheet does not write that line, because it pads the header too.
If the table could have held the empty lines, a notice counts them, and `--null ''` imports them.

## Attempts that failed

These were rejected on paper.

| Option | Problem |
|---|---|
| Skip only the blank lines at the end | One in the middle stays a row, and an export that ends with a NULL loses it |
| Skip them unless the table has no primary key | That is the usual table for a plain list |
| Export the NULL as `""`, as Python does | That is empty text |

## Cost

An export of an earlier release needs `--null ''` if its table has one column and NULLs. A strict reader of another program refuses the line with the delimiter.

## Tests

`blank_line_of_a_file_with_one_column_is_no_row` and `null_of_a_table_with_one_column_survives_an_export` in crates/transfer/tests/transfer/csv.rs.
`rows_without_a_key_keep_their_order_across_imports_and_inserts` spelled its NULL as a blank line. It now has the delimiter there, and the same assertion.
