# A query with a row limit returned a row of a later snapshot

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`row_limit_skips_isolation_check`: after `anabranch_commit`, asyncpg's `fetchval` read another transaction's row, and the
transaction committed a total that no snapshot had.

## Cause

The check for a later snapshot runs when the query ends. A client that stops at its row limit never received that error.

## Fix

While a transaction has such concurrent changes, the query runs to its end into a spool before any row is sent.

## Attempts that failed

None.

## Cost

Those queries are not lazy.

## Tests

`query_with_a_row_limit_returns_no_row_of_a_later_snapshot` and the script.
