# A pipeline read two snapshots with `commit_mode = remote`

## Who found it

The independent check of clients, by a model.

## How it showed

Two queries of one pipeline saw 200 of a total of 100.

## Cause

That mode began no implicit transaction, because a transaction refuses a write.

## Fix

A query begins a transaction that is only a snapshot. It ends before the next statement that writes, locks or controls a transaction, so those behave as before.

## Attempts that failed

None.

## Cost

A message with several queries holds one snapshot, as in the other modes.

## Tests

clone/remote_mode_pipeline_reads_two_snapshots.sh.
