# `ours` against an opposite resolution restores a parent without its child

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

None.

## Cost

None.

## Tests

The script merge/ours_against_opposite_resolution_restores_parent_without_child.sh, which is an expected failure.
