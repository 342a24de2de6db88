# An abort in a copied clone applied an increment twice

## Who found it

The tester of the core, a model.

## How it showed

An increment of 5 gave 10 if it was uncommitted when the clone was copied (`clone/abort_in_copy_repeats_uncommitted_increment`), or if both copies aborted and merged
their kept branches (`clone/aborts_in_two_copies_repeat_skipped_increment`).

## Cause

The abort writes two commits to the kept branch: the skipped uncommitted changes, and the skipped changes to replayed rows. Neither named an original.

## Fix

The first keeps the ID of the edits. The second names IDs that are derived from the skipped commits, which both copies have.

## Cost

About 49 bytes for each skipped commit. If the two commits differ, the second one to arrive stops with the error for a repeated commit.

## Tests

The two scripts.
