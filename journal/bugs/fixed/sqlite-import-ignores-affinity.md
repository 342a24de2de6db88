# An empty `integer unsigned` column became TEXT

## Who found it

The tester of the clients and connectors, a model.

## How it showed

After the import of a Django database, `quantity > 5` returned 9 but not 10.

## Cause

A column with an unknown type name and no value was always TEXT.

## Fix

It takes the type of its affinity in SQLite.

## Attempts that failed

None.

## Cost

None.

## Tests

`column_without_values_takes_the_type_of_its_affinity`, and the script `sql/sqlite_import_unsigned_column_becomes_text`.
