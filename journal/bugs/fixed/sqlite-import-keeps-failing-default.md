# An SQLite import kept a default that failed every insert

## Who found it

The tester of the clients, a model.

## How it showed

An empty `DATETIME` column whose default gave Unix seconds became a `TIMESTAMP`, without a notice. Every insert that omitted it failed.

## Cause

The trial migration evaluates only constant defaults.

## Fix

The import evaluates each default once in SQLite, and leaves it out with a notice if the column cannot hold that value.

## Attempts that failed

None.

## Cost

None.

## Tests

`default_whose_value_does_not_fit_its_column_is_left_out` in crates/transfer, and the script sql/sqlite_import_keeps_failing_default.sh.
