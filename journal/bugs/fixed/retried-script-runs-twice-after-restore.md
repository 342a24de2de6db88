# A script ran again when its command retried it after a restore

## Who found it
The independent check of the operator's tools, by a model.

## How it showed
A script's reply was lost. While its command kept retrying, the database was restored, and `push --recover` returned the script's commit. The
retry then ran the script a second time.

## Cause
The remote doubts a missing record only for a request that is marked as repeated, and only a later command set that mark.

## Fix
The protocol's client sets it in every attempt that follows an unanswered one.

## Cost
A retry fails with `in_doubt` if the clone has pulled nothing newer than a restore, and the remote has no record of the request.

## Tests
`retried_script_runs_twice_after_restore`.
