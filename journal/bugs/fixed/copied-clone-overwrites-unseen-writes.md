# A copied or restored clone overwrote writes that it had never seen

## Who found it

The independent test of the core, by a model. The model that fixed it found the same mistake in the merge of a branch that an abort of 0.1.0 had kept.

## How it showed

A clone was copied with an uncommitted insert, and the original committed that insert first. The copy's later commits then replaced, without a conflict:

- `clone/copy_with_uncommitted_insert_overwrites_unseen_write`: the further writes in the original's commit.
- `clone/restored_clone_overwrites_write_that_original_pulled`: everything that the original had pulled, such as a third clone's acknowledged claim.

In `migration/merge_of_main_overwrites_commit_that_legacy_abort_skipped`, a write after the abort replaced that of a commit which the abort had skipped.

## Cause

The graft of a [repeated commit](copied-uncommitted-writes-apply-twice.md) had the other commit as a parent, if that included its writes. Ancestry is transitive, so the descendants of the graft superseded all writes and all ancestors of the other commit.

## Fix

The graft has that parent only if both commits have the same writes, and the repeated one has every ancestor of the other. Otherwise it stays concurrent with the other commit, and the usual rules merge the two sides. For an abort of 0.1.0, the graft stays concurrent if the other commit descends from one that was not copied.

A concurrent graft names the other commit, and marks the writes that both have. An edit of a row that both have inserted, or a new child of it, merges without a stop. That needed one exception in the guard, which took an edit of a content key's source column and the other commit's insert for two rows. [The decision](../../decisions/graft-of-repeated-commit.md) lists the alternatives.

## Attempts that failed

The first attempt only made the graft concurrent. It passed both scripts and all 118 existing tests of repetitions, copies and aborts, but was not landed. The guard read a graft's omitted writes only across schema versions, so it would have exposed more commits to [the second bug](descendant-of-repeated-commit-writes-other-row.md).

## Cost

If the original has written or pulled more, three kinds of later writes by the copy now conflict with the original's commit of the same writes:

| The copy | Resolution that keeps its write |
|---|---|
| Commits the common insert, and then deletes or rekeys that row | `ours` |
| Overwrites a cell that the common writes have updated | `ours` |
| Gives a `MAX`, `MIN` or `LATEST` cell of a common insert a value that loses to the inserted one | `theirs`, and then the same write |

The last would otherwise be lost silently. A clone that leaves out a commit reads the entry of the other one once. Nothing was timed.

## Tests

The three scripts, and the tests from `write_of_a_copy_conflicts_with_one_that_the_original_has_pulled_or_added` on in `crates/client/tests/client/sync/repeated_commits.rs`.
