# `reset` was refused until a sync had pushed the unwanted commit

## Who found it

The tester of the fixes of resolutions and claims, a model.

## How it showed

`clone/reset_after_accepted_claim_requires_publishing_commit`.

## Cause

`settle_commits` refused an accepted claim with local writes even after a pull had brought its rows. The tester read this from the code.

## Fix

The pull that brings such a claim [settles it](stopped-sync-applies-part-of-claim.md). `reset` is no longer refused, since the
claim stays recorded until the branch has its commit.

## Attempts that failed

None.

## Cost

None.

## Tests

The script, and `pull_settles_an_accepted_claim_so_that_a_later_commit_can_be_reset` in
`crates/client/tests/client/sync/claims_in_doubt.rs`.
