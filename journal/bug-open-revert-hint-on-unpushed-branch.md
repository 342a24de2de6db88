# A hint of `revert` fails on a branch that was never pushed

## Who found it

A model tester of the fixes.

## How it showed

`revert` asked for a `pull`, which fails if the remote lacks the branch. `sync` works.

## Cause

The refusal of fee842d has one hint for all branches.

## Fix

None. The refusal stays, because the revert was lost without it.

## Attempts that failed

None were made. It was found in the last test of the release.

## Cost

None.

## Tests

`merge/revert_hint_names_pull_of_unpushed_branch` is an expected failure.
