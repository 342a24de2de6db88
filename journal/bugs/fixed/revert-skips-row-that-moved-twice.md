# A revert skipped a `KEEP` row that had moved twice

## Who found it

The independent check of merges, by a model.

## How it showed

The revert of a revert's revert listed the row as skipped and left it.

## Cause

The identity of the further copies was computed from the key and the commit of the first copy, and not read from it.

## Fix

The revert uses `get_copy_identity`.

## Cost

None.

## Tests

The script merge/revert_skips_restored_row_that_moved_again.sh.
