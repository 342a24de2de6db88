# A cancel request between two statements was lost

## Who found it

The clients report, by a model.

## How it showed

`sql/cancel_lost_between_statements`. A message of many short statements ran to its end and committed.

## Cause

A cancellation belonged to one statement, and a short one ends before it checks.

## Fix

It stays pending until the session is ready for the next request, and fails the next statement that starts.

## Attempts that failed

None.

## Cost

None.

## Tests

`cancel_request_stops_a_message_of_short_statements` in the pgwire crate.
