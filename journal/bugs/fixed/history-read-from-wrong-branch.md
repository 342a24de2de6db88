# After a change of upstream, older history was asked of the wrong branch

## Who found it

The tester of the core, a model.

## How it showed

`push_to_older_branch_breaks_history_reads`: after a refused sync with an existing remote branch, `merge`, `diff` and `revert` failed with `history_mismatch`.

## Cause

The new upstream lacks the entries that the branch had pulled from the former one, but every read of older history used it.

## Fix

While the upstream lacks those entries, they are read from a remote branch that confirms the last one. Rebuilding the branch on them keeps its push progress.

## Attempts that failed

None.

## Cost

In that state, one request for each remote branch.

## Tests

`sync/remotes.rs`.
