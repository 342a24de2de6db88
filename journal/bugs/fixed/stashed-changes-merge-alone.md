# Stashed changes conflicted although later edits had removed the cause

## Who found it

The report on leads, by a model.

## How it showed

`uncommitted_reinsert_conflicts_with_child`: an uncommitted delete and insert of a parent conflicted with a pulled child, and `theirs`
then dropped both writes.

## Cause

The delete was a stashed commit and the insert an edited row. A pull merged the stashed commits first, and stopped at their conflicts.

## Fix

If the stashed commits conflict, the pull merges them together with the edits, as it would once they are committed. The edits are then stashed too.

## Attempts that failed

The report suggested stashing the insert as well. That covers only this cause of a stash, so it was not built.

## Cost

One more merge in a pull whose stashed changes conflict.

## Tests

`crates/client/tests/client/corrected_conflicts.rs` and the script.
