# A losing cascade stood if the winner had deleted the same child

## Who found it

The model test, whose failure a model confirmed on the binary.

## How it showed

Two clones deleted the two parents of one row. One delete lost and the other was reverted, and the row stayed deleted.

## Cause

The cascade of a losing delete was not undone for a child whose other parent was absent.

## Fix

It is undone if the winner has deleted the child too. The row then stays absent for as long as the winner's delete stands.

## Attempts that failed

None.

## Cost

None is known.

## Tests

`child_of_two_concurrent_cascades_returns_when_one_loses_and_the_other_is_reverted` in
crates/client/tests/client/resolution_actions.rs, and the script merge/revert_keeps_cascade_of_losing_delete.sh.
