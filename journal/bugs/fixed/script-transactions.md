# A script ignored `READ ONLY`, and counted rows that it rolled back

## Who found it

The clients report, by a model.

## How it showed

`sql/script_ignores_read_only`. The report also notes that `--expect-rows` counted rows that `ROLLBACK TO` undid.

## Cause

A script is one transaction, in which `BEGIN` is a savepoint. It dropped the modes, and followed only its own savepoint.

## Fix

It refuses writes from `BEGIN READ ONLY` to the next `COMMIT` or `ROLLBACK`. A statement that is rolled back counts as
having changed no row.

## Attempts that failed

None.

## Cost

None.

## Tests

`script_honors_read_only_and_counts_no_row_that_it_rolled_back` in the client crate.
