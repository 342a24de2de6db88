# A revert or a choice split a reference of several columns

## Who found it

The independent check of merges, by a model.

## How it showed

`merge/revert_gives_composite_reference_third_parent` and `merge/choice_splits_composite_reference`: an issue ended at a milestone that nobody had given it.

## Cause

Each column was an operation by itself, and the guard compared only the updates in effect. It did not notice that an update had built on a discarded one
of another column.

## Fix

The merged columns must be those that the author of one newest write had. The columns of a reference that one commit updates are one operation. The
columns are followed through a table move. [The decision](../../decisions/reference-is-one-value.md) has the options.

## Attempts that failed

None.

## Cost

A revert of one column is refused while a later update of another builds on it. No commit is larger. It was not timed.

## Tests

The scripts, `concurrent_references.rs`, and the [generator of references](../../../crates/client/tests/client/model/composite_references.rs).
