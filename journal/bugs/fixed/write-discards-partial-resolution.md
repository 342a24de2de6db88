# A write discards the resolutions of an unfinished merge

Fixed by [the merge guard](../../decisions/merge-guard.md). The clone keeps the choices and merges again.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The report on admitted bugs (K19), by a model.

## How it showed

After `resolve issues --ours` left one conflict in another table, an unrelated write made the first conflict return. No commit is lost, and `resolve` reports the conflict again.

## Cause

The resolutions belong to the stopped merge, which is valid only for the state in which it stopped.

## Fix

None. Finish the resolution before writing.

## Attempts that failed

None was built. Keeping the resolutions could decide conflicts that the user has not seen, and refusing the write would take away the documented way to correct a conflict by a commit.

## Cost

None.

## Tests

`merge/write_discards_partial_resolution` is an expected failure.
