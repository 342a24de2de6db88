# A hint of `revert` fails on a branch that was never pushed

## Who found it

A model tester of the fixes.

## How it showed

`revert` asked for a `pull`, which fails if the remote lacks the branch. `sync` works.

## Cause

The refusal of fee842d has one hint for all branches.

## Fix

The hint names `sync` if the branch still has the upstream of its source. The refusal stays, because the revert was lost without it.

## Attempts that failed

`merge origin/main` would not publish the branch, but the refusal remains after it.

## Cost

None.

## Tests

`revert_on_an_unpushed_branch_requires_a_sync_instead_of_a_pull` and the script `merge/revert_hint_names_pull_of_unpushed_branch`.
