# One choice restores a parent but leaves its reference NULL

## Who found it

The model tester of the fixes for foreign key actions.

## How it showed

`ours` restored an issue and its owner, but the issue had no owner (`ours_restores_parent_but_keeps_own_null`).

## Cause

An early round sets the reference to NULL. A later one restores the owner for another row.

## Fix

A round that undoes a removal postpones the `ON DELETE` actions on restored children. The next round applies them if their parent is still absent.

## Attempts that failed

None. An earlier version postponed every action, including those on new children, whose parent cannot return.

## Cost

Such a resolution can take one more round.

## Tests

`reference_returns_with_a_parent_that_a_later_round_restores` in crates/client/tests/client/uncaused_actions.rs, and
`merge/ours_restores_parent_but_keeps_own_null`.
