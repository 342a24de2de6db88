# A settled claim reported its applied local writes as missing

## Who found it

A model that tested the fixes of claims.

## How it showed

`clone/settled_claim_reports_applied_local_writes_as_missing`: a sync applied the local writes of a claim in doubt, and then told
the user to repeat them.

## Cause

If the repeated push of an accepted claim is refused, a settlement finds the claim and applies its local writes. The push then
tried to apply them again.

## Fix

The push leaves them to the settlement.

## Attempts that failed

None.

## Cost

None.

## Tests

`claim_that_is_settled_after_a_refusal_applies_its_local_writes_without_an_error` in
`crates/client/tests/client/sync/claims_in_doubt.rs`.
