# A discarded commit was accepted after its doubt was forgotten

## Who found it

The cluster and leads reports, by models.

## How it showed

`clone/other_remote_clears_push_in_doubt` and `deleted_branch_push_applies_after_discard`: a delayed push applied after `reset --hard` or `branch -D` had discarded its commit. `converted_clone_repeats_pushed_commit`: `branch -d` dropped the only evidence that a remote had a commit.

## Cause

Doubt was recorded only in a branch's progress, which a new upstream replaces and a deletion drops. A copied clone kept its former fence only for the current branch.

## Fix

Each remote's record lists the branches that left it with a push in doubt. Whatever discards commits fences those pushes first, and `branch -D` also fences the branch's own. A deletion records the branch's pushed commits. A copy keeps its fence while any branch or remote has a doubt.

## Attempts that failed

None.

## Cost

Deleting a branch with a push in doubt needs its remote.

## Tests

`crashes/interleavings.rs`.
