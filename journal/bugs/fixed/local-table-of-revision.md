# A local table read as empty at a revision

## Who found it

The tester of the clients and connectors, a model, as a lead without a script.

## How it showed

`sql --as-of` returned no rows for it, without an error.

## Cause

A revision has the table's definition but not its rows.

## Fix

A query or an export of a revision fails if it reads a local table.

## Attempts that failed

None.

## Cost

None.

## Tests

`local_table_of_a_revision_does_not_read_as_empty` in the client crate.
