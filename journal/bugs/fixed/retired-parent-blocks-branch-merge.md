# Neither side could win a merge with the child of an undeliverable row

## Who found it

The migration report, by a model.

## How it showed

`migration/retired_parent_blocks_branch_merge`: both `ours` and `theirs` answered "choose the other side".

## Cause

`ours` never discards the children of a parent that nobody deleted. Here a graft stood for the parent's insert, so there was no write to undo.

## Fix

`ours` retracts the reference if only the incoming side has the parent, has no write to it, and brings a graft of undeliverable writes.

## Attempts that failed

None.

## Cost

None.

## Tests

`our_side_of_a_branch_merge_retracts_the_child_of_an_undeliverable_parent` in `client/tests/client/migrations/publication.rs`.
