# A blank line of a CSV file with one column became a row

## Who found it

[The test of the fixes of commit modes](../../checks/testing-the-fixes-of-commit-modes.md), by a model.

## How it showed

A list of names with an empty line, also at its end, gave a table with a generated key a row of NULL.

## Cause

A record of only empty fields is a row if the table can hold it, and with one column that record is a blank line. [An earlier fix](import-dropped-record-of-nulls.md) extended this from
tables without a primary key to those with a content key or a default key.

## Fix

A blank line is a row only for a table with one column and no primary key. Its export spells a NULL that way, as PostgreSQL does. The export of every other table has more fields.

## Attempts that failed

The first fix skipped every blank line, and made `export` write that NULL as a single delimiter. It was undone, because such a line has more fields than its header, which other readers of CSV refuse or misread,
and because the exports of earlier releases needed an option to keep their NULLs. These were rejected on paper.

| Option | Problem |
|---|---|
| Skip only the blank lines at the end | One in the middle stays a row, and an export that ends with a NULL loses it |
| Export the NULL as `""`, as Python does | That is empty text |

## Cost

A stray blank line is still a NULL in a table with one nullable column and no primary key. A file with one column cannot give any other table a row of NULL by a blank line.

## Tests

`blank_line_is_no_row_of_a_table_with_further_columns` and `null_of_a_table_with_one_column_survives_an_export` in crates/transfer/tests/transfer/csv.rs.
