# A second BEGIN in a script kept the writes before it

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`script_rollback_keeps_writes_before_second_begin`: `BEGIN; DELETE ...; BEGIN; ...; ROLLBACK` exited with 0 and kept the delete.

## Cause

Every `BEGIN` added the savepoint to which `ROLLBACK` returns.

## Fix

A script with a `BEGIN` inside a transaction is refused before it runs, as SQLite refuses it. Two joined scripts, of which the
first is cut short, look the same.

## Attempts that failed

None.

## Cost

Such a script only gives a warning in PostgreSQL.

## Tests

`script_with_an_unfinished_transaction_is_refused` and the script.
