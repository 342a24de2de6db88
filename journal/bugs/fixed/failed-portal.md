# A failed cursor reported the end of its rows

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`failed_portal_reports_end_of_rows`, after `ROLLBACK TO`.

## Cause

A portal was marked as finished before it ran, and an error left that mark.

## Fix

It is marked as failed until it has finished or is suspended. An intact portal survives a fetch that a failed
transaction refuses.

## Attempts that failed

None.

## Cost

None.

## Tests

`failed_portal_stays_failed_after_a_rollback_to_a_savepoint` in the pgwire crate.
