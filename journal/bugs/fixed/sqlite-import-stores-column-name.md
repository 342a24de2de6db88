# An SQLite import stored a column's name in its cells

## Who found it

The tester of the clients and connectors, a model.

## How it showed

If the name of a TEXT column had a CR, as a wrapped spreadsheet header does, every cell became that name. The status was 0.

## Cause

A migration reads CR inside quotes as LF, which renamed the column. The import then selected the new name from the file, and SQLite
takes an unknown quoted identifier for a string.

## Fix

The import selects the file's own names, and has a notice for the new one.

## Attempts that failed

None. Turning off SQLite's quoted strings was not tried, because the file's views can need them.

## Cost

None.

## Tests

`column_with_a_carriage_return_in_its_name_keeps_its_cells`, and the script `sql/sqlite_import_replaces_cells_with_column_name`.
