# The revert of a merge commit succeeded without an effect

## Who found it

The tester of the core, a model, as a lead.

## How it showed

`revert` of a merge commit printed "Nothing to commit" and exited with 0, and the merged changes stayed.

## Cause

A revert retracts the commit's own writes, and a merge commit has none.

## Fix

It is refused with `usage`, and the hint says to revert the merged commits.

## Attempts that failed

None.

## Cost

None.

## Tests

`revert_of_a_merge_commit_is_refused`.
