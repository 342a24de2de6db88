# No sync settled the claim of a clone that was newer than its remote

## Who found it

The model tester of the operator's tools.

## How it showed

`clone/claim_of_newer_clone_is_never_settled`: every sync failed with `schema_version` and left the claim in doubt, so `switch` stayed refused.

## Cause

The push compared the schema versions before it sent the claim.

## Fix

If that comparison fails, the push first asks the remote to settle the claim.

## Attempts that failed

None.

## Cost

One more request in such a sync. It reports the version error, which is also the reason why the claim is discarded.

## Tests

`sync_settles_the_claim_of_a_clone_that_is_newer_than_its_remote` in `crates/client/tests/client/sync/claims_in_doubt.rs`, and the script.
