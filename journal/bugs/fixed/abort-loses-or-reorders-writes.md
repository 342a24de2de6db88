# `migrate abort` lost a delete, and reordered an uncommitted write

## Who found it

The migration report, with its abort fuzzer, and the report on leads, by models.

## How it showed

- `migration/abort_loses_delete_of_inserted_row`: a commit deleted a row that the migration had inserted. After the abort, the same
  migration and the merge of the kept branch, the row was back.
- `migration/abort_orders_uncommitted_write_before_kept_commit`: a skipped commit raised a `MERGE MAX` cell to 9, and an uncommitted edit
  lowered it to 5. After the same steps it was 9.

## Cause

An abort copied every write that fits the older schema, and retracted its original. The copy of that delete met no row. The copy of the
edit no longer followed the skipped commit, so the two merged as concurrent writes. Copies of commits had a correction for that on the kept
branch, but uncommitted changes cannot have one, because they have no commit ID yet.

## Fix

A delete of a row that only the migration's output has does not fit the older version. Uncommitted changes that write a cell of a skipped
commit go to the kept branch with it, and the report says so. Increments are exempt, because their order does not matter.

## Attempts that failed

The first rule compared rows instead of cells. It moved an uncommitted increment to the kept branch, and
`abort_does_not_replay_a_commit_that_another_branch_has` failed.

## Cost

More work ends on the kept branch. No time was measured.

## Tests

The first two tests of `client/tests/client/undo/aborts.rs`.
