# `show origin/main` failed before a pull

## Who found it

The tester of the core, a model.

## How it showed

`clone/show_fails_for_unpulled_remote_branch` got `not_found`.

## Cause

The command resolved the revision to an ID, and an ID names only the commits of local branches.

## Fix

It falls back to the revision, and fails if that has moved in between.

## Attempts that failed

None.

## Cost

Such a `show` first searches the local branches.

## Tests

The script and `show_prints_an_unpulled_commit_of_a_remote_branch`.
