# A retirement overlooked work that a frozen database had refused

## Who found it

The model tester of the operator's tools.

## How it showed

A clone synced during a freeze. An unforced retirement then succeeded, and the clone's resolution became undeliverable.

## Cause

The node returned the error of a push before it recorded the versions that the clone had reported.

## Fix

It records the contact also if the push fails.

## Attempts that failed

None.

## Cost

None.

## Tests

`push_that_a_freeze_refuses_records_its_clone` and `remote/retirement_overlooks_push_refused_by_freeze`.
