# A script's savepoint outlived COMMIT

## Who found it

The tester of the clients and connectors, a model, gave the lead.

## How it showed

`RELEASE` of a savepoint from before a `COMMIT`, followed by `ROLLBACK`, undid the committed part of a script, which then
succeeded.

## Cause

A script is one transaction, and its `BEGIN` and `COMMIT` are savepoints on the same stack as those of the user.

## Fix

Naming a savepoint from before the last `BEGIN` or `COMMIT` fails the script.

## Attempts that failed

None.

## Cost

None.

## Tests

`savepoint_of_a_script_ends_with_its_transaction`.
