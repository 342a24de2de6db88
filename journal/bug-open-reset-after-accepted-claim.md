# `reset` is refused until a sync has pushed the unwanted commit

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`clone/reset_after_accepted_claim_requires_publishing_commit`.

## Cause

`settle_commits` refuses an accepted claim with local writes even after a pull has brought its rows. The tester read this from the code.

## Fix

None yet. The refusal stays, because without it a clone showed the claim's local rows without its other rows.

## Attempts that failed

None were made.

## Cost

None.

## Tests

The scripts named above, which are expected failures.
