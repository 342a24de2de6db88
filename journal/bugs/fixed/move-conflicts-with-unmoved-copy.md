# A late move conflicts with a copy that keeps its key

Fixed by [the merge guard](../../decisions/merge-guard.md). The guard compares the exact source of the written row.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

The command model, with seed 187, and the model that checked the changes to it.

## How it showed

One migration rekeyed the issues by title, and the next copied their notes by name. A late edit of a title was a `moved` conflict
with a write to the note, whose key does not change.

## Cause

A write conflicts if any row on its path through the migrations has another key, even if the path ends at the same row.

## Fix

`find_move` follows the moved source to the written version. If it arrives at the written row, and that row has the author's source, nothing has moved.

## Attempts that failed

None.

## Cost

None.

## Tests

`migration/late_edit_conflicts_with_copy_that_keeps_its_key`.
