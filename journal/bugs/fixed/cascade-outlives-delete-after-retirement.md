# A cascade that won against a retired write outlived its delete

## Who found it

The model tester of the core.

## How it showed

A cascade won against a retired edit of a comment. The issue's delete lost later, or was reverted, and the issue returned without the comment.

## Cause

A retired write cannot be retracted, so the resolution deletes the comment again. Nothing related that delete to the cascade.

## Fix

After a retirement, a choice or a revert that retracts a cascade also retracts the resolving deletes that follow it, if the row has no other later write.
A delete by `resolve --sql` that matched the row has a mark, and stays.

## Attempts that failed

The first version asked only the merged branch whether a version was retired. A merge of `origin/main` has that on its incoming side.

## Cost

A revert finds only the resolving deletes at the version of the cascade.

## Tests

`cascade_that_won_against_a_retired_write_ends_with_its_delete` in crates/client/tests/client/retired_writes.rs, and
`merge/losing_delete_keeps_cascade_that_met_retired_write`.
