# Slow merges of other databases stopped a branch

## Who found it

The code review and the independent check of limits, by models.

## How it showed

While eight other databases had slow late pushes, one late push stopped all ordinary pushes of its branch for 30 s
(`remote/long_merges_elsewhere_hold_branch`).

## Cause

A preparation that could not catch up took its branch's exclusive lock, and then waited for one of the node's four permits for
long merges.

## Fix

It takes the permit first, and keeps it for all passes under the lock. If a short pass turns out to be long and no such permit is
free, it releases the lock and starts again. Always taking a long permit would make cheap groups wait behind slow ones.

## Tests

The script. Its trigger was [another bug](late-push-rereads-hot-rows.md), so it no longer proves the order of the two by itself.
