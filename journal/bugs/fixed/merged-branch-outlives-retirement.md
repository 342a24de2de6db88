# A branch of the remote stayed at a retired version

## Who found it

The tester of the core, a model.

## How it showed

`migration/pushed_branch_accepts_commit_at_retired_version`: an unforced retirement succeeded beside a merged branch of the old version.
That branch then acknowledged further commits, and merging them into `main` failed with `schema_version`.

## Cause

A retirement applies to one branch. Its check asked only for the commits that other branches already had, whereas a clone counts as soon as
it is at that version.

## Fix

A branch of the remote counts in the same way. The refusal asks to delete or upgrade it.

## Attempts that failed

Two were rejected on paper. Retiring the version on all branches would keep them from merging the late commits of `main`. Refusing the pushes
would leave a branch that can never be pushed again.

## Cost

Merged branches must be deleted before an unforced retirement. A branch that has upgraded also accepted
[a revert at the retired version](branch-reverts-retired-commit.md). One that `--force` left behind accepts any commit. Merging those into `main` fails with an error that names them.

## Tests

`merged_branch_blocks_retirement_until_it_is_deleted_or_upgraded` in `crates/client/tests/client/retirement.rs`, and the script.
