# A CSV import took a line of a quoted field for the header

## Who found it

The tester of the clients, a model.

## How it showed

An issue's body had the line `id|title|status`. The import skipped the real header and rows as titles, and imported the rest of the body with status 0.

## Cause

The header was the record that named the most columns under any delimiter, and under `|` that line is a record.

## Fix

The first record of several fields that all name columns is the header, [unless it is a title](title-of-column-names-becomes-header.md). If the first candidate is less than that, it may be a title, but a later one must start a record under its delimiter too.

## Attempts that failed

None. Always taking the first candidate would take a title such as "Status" for the header.

## Cost

None.

## Tests

`sql/import_takes_quoted_text_as_header`.
