# Python's `executemany` returned only the rows of its last run

## Who found it

The tester of the clients, a model.

## How it showed

With `RETURNING`, the result was a silent subset of the written rows.

## Cause

All runs shared one result, and each cleared it.

## Fix

The rows of all runs are concatenated.

## Attempts that failed

None.

## Cost

The memory of those rows.

## Tests

`sql/executemany_returns_only_last_rows`.
