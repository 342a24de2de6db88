# A prepared statement changed its result type without saying so

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`prepared_statement_changes_result_type`. From its sixth run on, JDBC read the digits of a number as a binary integer.

## Cause

The rows of a described portal decide the types that are not predicted. A later portal that was not described used
`text` again.

## Fix

A statement keeps the columns that its client last received, and a portal without a description has those.

## Attempts that failed

None.

## Cost

A later value that does not fit fails with `42804`. No format changes. The speed was not measured.

## Tests

`later_portals_have_the_types_that_were_last_described` in the pgwire crate.
