# A copied clone with a read token could never discard its commit

## Who found it

The guards report, by a model.

## How it showed

`clone/read_token_cannot_reset_after_copy`: `branch` and `reset` failed with `unauthorized` after any number of pulls.

## Cause

A copy takes its unpushed commits as in doubt. Only a settlement ended that, and a settlement needs a write token.

## Fix

A clone that has never sent a push has no request to fence, so a complete pull ends its doubt. A later push by another copy is covered by [the names of replaced commits](commit-applies-twice-after-reset.md).

## Attempts that failed

None.

## Cost

None. A clone that has pushed before still needs a write token to settle.

## Tests

`sync/repeated_commits.rs`.
