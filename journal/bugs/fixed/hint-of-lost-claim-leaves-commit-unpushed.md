# The hint of `sql --sync` left its commit unpushed after a lost claim

## Who found it
The independent check of the manual, by a model.

## How it showed
`sql --sync` failed because an earlier claim was lost, and its hint named `pull`, which did not deliver the new commit.

## Cause
The sync ended at the lost claim, and the error kept that claim's hint.

## Fix
A sync now records the loss, delivers the other commits, and fails only then. The error of `sql` says that its script was synced.

## Cost
None.

## Tests
`lost_claim_hint_leaves_commit_unpushed`.
