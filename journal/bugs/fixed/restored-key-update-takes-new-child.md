# A restored key update took the new child of the row that had its key

## Who found it

The token model.

## How it showed

A key update lost to an insert of its new key, and a second resolution reversed that. A concurrent child of the inserted row then
referred to the moved row, without a conflict.

## Cause

The check of references considered the amendments of the write that takes a row from a key, but not of the one that brings a row there.

## Fix

A reference conflicts if its author had the insert of a key update retracted, and that has been restored.

## Attempts that failed

The first version also reported the restoration of one of two equal key updates. A model tester found that
(`child_merges_with_the_restoration_of_an_equal_key_update`).

## Cost

The conflict can be false if other key updates had given the author the same row under that key.

## Tests

`restored_shift_redirects_new_child` in `model/tokens/fixed_bugs`, and the script merge/restored_key_update_takes_new_child.
