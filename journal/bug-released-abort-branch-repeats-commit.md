# The branch that an abort of 0.1.0 kept applied a commit twice

## Who found it

The report on admitted issues, by a model.

## How it showed

`migration/released_abort_branch_repeats_commit`: an increment of 5 counted as 10 after the merge.

## Cause

0.1.0 copied the commits of the aborted version, and kept the originals on the branch without a retraction or a link.

## Fix

A merge of a branch named `aborted-migration-*` recognizes a copy by its author, its time in microseconds, its message and
its older version, and merges a graft in place of the original.

It does not cover a merge of those commits under another branch name, an original that was reverted, or changes that were
uncommitted before the migration or at the abort.

`branch -d` still counts the original as unmerged, so the merged branch needs `branch -D`.

## Attempts that failed

None.

## Cost

Such a merge reads the held entries of the current branch since the merge base. It was not timed.

## Tests

The script, and `only_a_commit_with_a_copy_at_an_older_version_becomes_a_graft` in `client/src/merging/repeated.rs`.
