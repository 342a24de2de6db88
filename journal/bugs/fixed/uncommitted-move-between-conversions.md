# `ours` deletes an insert after an uncommitted move between two key conversions

## Who found it

A model tester of the fixes.

## How it showed

Both sides inserted one key. Ours was moved by an uncommitted update between two migrations that convert the key, and `ours` deleted the other row.

## Cause

Probably the check looks for the mark of the move only under the row's first and last key.

## Fix

The merge engine no longer searches for a mark of the move. Of two different inserts of one key, one loses whole, and `ours` lists it as discarded.

## Attempts that failed

None.

## Cost

The user has to repeat the listed insert.

## Tests

`merge/ours_deletes_insert_after_uncommitted_move_across_migration`.
