# An unpushed key update of an earlier release redirects a write

## Who found it

The model tester of the cluster and the upgrade.

## How it showed

A clone of 0.1.0 or f550863 committed `UPDATE users SET id = 11 - id` and was upgraded before its push. Another clone's flag for one user then landed on the other.

## Cause

Those releases stored a swap of keys as updates of the other cells. The commit does not say that a key changed.

## Fix

None. The commit has the same writes as one that exchanges the two names, which must merge. The first upgrade step now says to sync every clone.

## Attempts that failed

None were made.

## Cost

None.

## Tests

`merge/unpushed_key_update_of_earlier_release_redirects_update` is an expected failure.
