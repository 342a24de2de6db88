# The branch that an abort of 0.1.0 kept applied a commit twice

## Who found it

The report on admitted issues, by a model.

## How it showed

`migration/released_abort_branch_repeats_commit`: an increment of 5 counted as 10 after the merge.

## Cause

0.1.0 copied the commits of the aborted version, and kept the originals on the branch without a retraction or a link.

## Fix

A merge of commits that 0.1.0 wrote recognizes a copy by its author, its time in microseconds, its message and
its older version. It merges grafts in place of the original and of the changes that the migration had stashed for it.

Nothing records whether the changes that were uncommitted at the abort were replayed and then committed. The merge is therefore
refused until the user has reverted their commit on the kept branch. A second revert brings them back.

`branch -d` still counts the original as unmerged, so the merged branch needs `branch -D`.

## Attempts that failed

- The first fix applied only to a branch named `aborted-migration-*`, and only to visible commits.
- The second handled one direction only, and also refused a `main` into which 0.1.0 had merged the kept branch. A model tester found both
  (`merge_of_main_repeats_commit_of_legacy_abort`, `merged_legacy_abort_blocks_merge_of_main`).
- The first hint proposed `reset` and a new commit. That keeps the commit's ID while another branch has it, so the refusal repeated.

## Cost

A merge of commits of 0.1.0 reads the held entries of the current branch since the merge base. It was not timed.

## Tests

The script, `migration/released_abort_branch_repeats_uncommitted_changes`, and the tests in `client/src/merging/stages/branch/legacy_abort.rs`.
