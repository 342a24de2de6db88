# A repeated sync does not list the rows that `COLLAPSE` dropped

## Who found it

The model tester of the cluster and the upgrade.

## How it showed

A proxy dropped the reply to a late commit whose row `ON DUPLICATE COLLAPSE` discarded. The repeated request succeeded and listed no row. The rows were correct.

## Cause

The node lists the dropped rows by comparing its log before and after the request. For a repeated request both already have the commit.

## Fix

None.

## Attempts that failed

None were made. A fix needs the log as it was before the first request, or a stored list.

## Cost

None.

## Tests

`remote/lost_reply_hides_collapsed_late_row` is an expected failure.
