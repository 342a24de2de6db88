# Opposite resolutions in a clone and its copy lose both writes

## Who found it

A model tester of the fixes.

## How it showed

A clone and its copy resolved one unpushed update against a delete in opposite ways, after the copy had pulled once. Both syncs succeeded, and the row had its
value from before both writes. An unanswered push of the original hid this before [commits in doubt were settled](commit-in-doubt-changes-resolution.md).

## Cause

The first pull of a copy settles its inherited commits, so both clones resolve them as private. The tester read this from the code.

## Fix

No commit counts as private any more. [Every choice confirms its winner](../../decisions/choice-loop.md), so the second sync reports a conflict.

## Attempts that failed

None were made. It was found in the last test of the release.

## Cost

None.

## Tests

`merge/opposite_resolutions_lose_both_writes_after_pull_of_copy`.
