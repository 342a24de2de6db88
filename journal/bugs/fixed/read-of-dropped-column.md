# A read of a dropped column broke later writes

## Who found it

The tester of the clients, a model.

## How it showed

`sql/write_after_drop_column_panics`, and `sql/insert_after_drop_column_cannot_be_pushed`, whose commit the remote refused for good.

## Cause

A transaction's read set outlives its DDL, so a later write logged the dropped column as read.

## Fix

Only columns that the table still has count as read. Scans already ignored dropped indexes and filters.

## Attempts that failed

None.

## Cost

None.

## Tests

The scripts and `script_that_reads_and_drops_a_column_can_write_and_be_pushed`.
