# A node's exhaustive collection left removed segments readable

## Who found it

The two tests of `lazy::expiry`, which failed in 5 of 8 runs.

## How it showed

A lazy clone read a whole table from a root that the test had expired.

## Cause

Since `82880d24`, a collection closes only the segments that it has removed itself, and an automatic one does so 20 s later. `RunningNode::collect_garbage`, which promises to close
the deleted files at once, therefore left those of a preceding automatic collection in the node's view. No answer was wrong.

## Fix

An exhaustive collection closes all removed segments. Both tests then passed in 11 of 11 runs.

## Attempts that failed

None.

## Cost

None. Automatic collections are unchanged.

## Tests

The tests of `lazy::expiry` in the client crate.
