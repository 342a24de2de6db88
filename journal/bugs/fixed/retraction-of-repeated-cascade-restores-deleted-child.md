# A directly deleted child returned with its parent after a retirement

## Who found it

A model tester, as a regression of [an earlier fix](cascade-outlives-delete-after-retirement.md).

## How it showed

A cascade won against a retired edit of a comment, and a third clone deleted that comment directly. `ours` against the issue's delete then restored the
comment, and a revert of that delete was refused.

## Cause

The resolving delete that repeats the cascade also settled the third clone's delete against the retired edit. Its retraction exposed that conflict, which
`ours` decided for the edit. The test for other writes of the row saw only descendants of the cascade.

## Fix

The resolving delete stays if the row has a concurrent delete that is not undone with the cascade.

## Attempts that failed

None.

## Cost

If that concurrent delete is undone later, the resolving delete still stays, and the child must be inserted again.

## Tests

`directly_deleted_child_does_not_return_with_a_parent_whose_cascade_met_a_retired_write` in crates/client/tests/client/retired_writes.rs,
`merge/ours_restores_directly_deleted_child_after_retirement` and `merge/revert_is_refused_for_directly_deleted_child_after_retirement`.
