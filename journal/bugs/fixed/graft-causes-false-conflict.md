# A graft caused conflicts after the recovery was complete

## Who found it

A tester of the remote's fixes, a model.

## How it showed

`remote/graft_makes_ordinary_maximum_conflict`. Two concurrent writes to a `MERGE MAX` cell conflicted, although neither
was ever lost.

## Cause

Every commit that had not seen a graft counted as a possible ancestor of the lost commit.

## Fix

Once the log has the lost commit, only its ancestors count, and the possible ancestors behind any graft that it descends
from. This only removes conflicts, so acknowledged histories keep their results.

## Attempts that failed

None.

## Cost

A merge reads the entry of each graft that an incoming commit has not seen.

## Tests

`maximum_that_was_never_lost_merges_after_a_complete_recovery` in `crates/client/tests/client/backups.rs`.
