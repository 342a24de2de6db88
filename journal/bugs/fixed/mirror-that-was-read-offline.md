# A collection freed a mirror that was being read offline

## Who found it

A model, in [the test of the deltas of late rows](../../checks/testing-the-deltas-of-late-rows.md).

## How it showed

While the remote was unavailable, `sql --as-of origin/task` read the last fetched state of a branch that was no clone's upstream. After `gc`, the same query failed with `unavailable`.
The manual says that such a read keeps the mirror for the lease timeout.

## Cause

[The removal of unused mirrors](mirrors-of-deleted-branches.md) recorded a use only for a read that reached the remote.

## Fix

The offline read records its use too. That writes one small file, without a sync.

## Tests

`storage/gc_frees_mirror_that_was_read_offline`.
