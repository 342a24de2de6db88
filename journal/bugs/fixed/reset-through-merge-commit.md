# `reset --hard HEAD~1` did not undo a merge

## Who found it

The tester of the core, a model.

## How it showed

`clone/reset_to_parent_of_merge_keeps_merged_commits`: the command exited with 0, and the next sync published the merged branch.

## Cause

`~N` leaves out the last commits of the log, while the manual said only that verbs mean what they mean in Git. The reset removed the merge
commit, which has no writes, and kept the merged commits.

## Fix

A hard reset is refused if the oldest commit that it removes is a merge commit, and its hint asks for a commit ID. The manual defines `~N`.

## Attempts that failed

Refusing every `~N` that passes a merge broke two tests that reset into the merged commits on purpose.
Following a first parent would change what `HEAD~N` reads in released programs, also after every pull.

## Cost

A hard reset reads the removed commits once more.

## Tests

The script and `hard_reset_does_not_remove_only_a_merge_commit`.
