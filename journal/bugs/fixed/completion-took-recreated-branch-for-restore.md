# `fetch --complete` took a recreated remote branch for a restore

## Who found it

The model that tested the fixes of lazy clones and claims.

## How it showed

The command failed, but converted the clone. The commits of its branch, which the remote had deleted and created again, could then not be merged.

## Cause

The [earlier fix](failed-completion-converted-lazy-clone.md) converts the clone after any `history_mismatch` of the current branch, because `push --recover` needs a full clone.

## Fix

The command compares the ID of the remote's branch with that of the upstream. If they differ, the clone stays unchanged, and the hint names the merge. A branch that a release
without IDs created is still taken for a restored one.

## Attempts that failed

None.

## Cost

One request after the failure. It was not timed.

## Tests

clone/failed_completion_strands_commits_of_recreated_branch.sh.
