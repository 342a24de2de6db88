# A push left a clone with only the local rows of a claim

## Who found it

The model tester of the clients.

## How it showed

`clone/push_settles_claim_without_its_rows`: after `push` had settled a claim in doubt, a local table listed an issue that the
clone read as unclaimed.

## Cause

A settled claim's local writes apply at once, and its other rows arrive with the next pull.

## Fix

A push that settles a claim with local writes also pulls. If `reset`, `branch` or `migrate abort` learns that the remote has
such a claim, it fails and asks for a `pull` (`clone/branch_settles_claim_without_its_rows`).

## Attempts that failed

None.

## Cost

Such a push can stop at a conflict of uncommitted changes, as a pull does. The local rows still came first for a reader during
that pull, or if the pull failed, until [a later fix](stopped-sync-applies-part-of-claim.md).

## Tests

`push_that_settles_a_claim_with_local_writes_also_brings_its_other_rows` in `crates/client/tests/client/sync/claims_in_doubt.rs`.
