# A script that ended inside `BEGIN` was applied

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`script_commits_unfinished_transaction`. A producer that died after its `DELETE` emptied the table.

## Cause

`BEGIN` in a script is a savepoint, and the script commits at its end.

## Fix

A script whose last `BEGIN` has no `COMMIT` or `ROLLBACK` is refused before it runs.

## Attempts that failed

None.

## Cost

Such a script needs its `COMMIT`.

## Tests

`script_that_ends_inside_a_transaction_changes_nothing` in the client crate.
