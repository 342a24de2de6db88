# A revert removed the equal content that another clone had inserted

## Who found it

The independent check of merges, by a model.

## How it showed

An insert met an edited row under its content key, while the next ordinal had its content. When the author of that other row reverted it, both inserts were gone.

## Cause

The automatic resolution retracted the colliding insert without a copy, because the copy would have changed no cell.

## Fix

The insert is copied onto the key of the equal row, so that row has a write of each author. A computed insert does not join in this way, and conflicts.

## Attempts that failed

None.

## Cost

One more write in such a resolution.

## Tests

merge/revert_removes_equal_content_insert_of_other_clone.sh and `equal_content_outlives_the_revert_of_one_of_its_inserts`.
