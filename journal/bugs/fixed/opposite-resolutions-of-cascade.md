# `ours` against an opposite resolution restores a parent without its child

Fixed by [the merge guard](../../decisions/merge-guard.md). Every resolution confirms its winners and reverses whole operations.
The scripts below now pass. The rest of this file describes the former engine.

## Who found it

A model, while it tried to reproduce a lead about a counter after three resolutions.

## How it showed

One branch deletes an issue, and another edits its comment. Each resolves that with `ours`. In their merge, `ours` of the deleting branch keeps the
comment deleted, but the issue returns. A count of its comments is then too high.

## Cause

The merge lists only the comment's conflict. The opposite resolution had also retracted the issue's delete, and no conflict names that row.

## Fix

None yet.

## Attempts that failed

`list_overruled_retractions` was extended to restore the retracted deletes of a commit whose cascade the winner had confirmed. That passed this case, also with
the sides exchanged. It was not kept, because it can lose later work. If the editing branch had since added a comment or edited the issue, its `--on-conflict theirs`
discarded that without a stop, although only the first comment had a conflict. `ours` on the other branch did not complete for the new comment.

## Cost

None.

## Tests

The script merge/ours_against_opposite_resolution_restores_parent_without_child.sh, which is an expected failure.
