# `push` reported success for a refused commit after a claim in doubt

## Who found it

The cluster report, by a model.

## How it showed

`clone/push_after_claim_in_doubt_hides_refusal`: `push` exited with 0, and the remote lacked the commit that followed the claim.

## Cause

The later commit and the claim went in one request. When the settlement showed that an earlier attempt had delivered the claim, the refusal of that request was dropped.

## Fix

After a claim is settled, a push goes on with the commits that are still unacknowledged, and reports their own outcome.

## Attempts that failed

None.

## Cost

One more request in that case.

## Tests

`sync/claims_in_doubt.rs`.
