# Renumbered work applied twice

## Who found it

The tester of the core, a model.

## How it showed

After one more commit on the branch, a second merge restored a row that `main` had deleted (`migration/second_renumbered_merge_repeats_first`).
Two branches that had each merged the work gave 10 for an increment of 5 (`migration/renumbered_merges_on_two_branches_count_twice`).

## Cause

The copy was recognized only by a nonce of all commits together. It named no original, so neither a later merge nor the log could tell what it contained.

## Fix

The copy names each original in `replaced_commits`, so the log treats two copies as a repetition. A later merge copies the change since the last copied
entry of the source, which includes reverts. If the copied commits are no prefix of the work, as after a reworded commit, it is refused. The copy of an
earlier release is still recognized by its nonce.

## Cost

The copy has about 49 more bytes for each original. Two copies by earlier releases on two branches still count twice, because they record nothing.

## Tests

The two scripts, and `a_later_merge_of_renumbered_work_copies_only_the_new_commits`.
