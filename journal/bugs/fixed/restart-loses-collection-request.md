# A restart after a retirement kept the retired versions

## Who found it

The independent check of rollouts at the limits, by a model.

## How it showed

`storage/restart_after_retirement_keeps_versions`: the store stayed at 5.6 times its live size.

## Cause

The request for a collection waited in memory for 150 s. A collection that was killed or failed also consumed its request.

## Fix

A node requests a collection 70 s after each start, and 150 s after each failed one. A stored request was rejected, because a crash can also come between the release and its record.

## Cost

One collection after each start.

## Tests

The script. The retry after a failure has no test.
