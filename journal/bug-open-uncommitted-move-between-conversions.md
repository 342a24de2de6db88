# `ours` deletes an insert after an uncommitted move between two key conversions

## Who found it

A model tester of the fixes.

## How it showed

Both sides inserted one key. Ours was moved by an uncommitted update between two migrations that convert the key, and `ours` deleted the other row.

## Cause

Probably the check looks for the mark of the move only under the row's first and last key.

## Fix

None.

## Attempts that failed

None were made. It was found in the last test of the release.

## Cost

None.

## Tests

`merge/ours_deletes_insert_after_uncommitted_move_across_migration` is an expected failure.
