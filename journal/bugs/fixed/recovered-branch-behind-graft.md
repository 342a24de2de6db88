# A branch that was recovered after a graft lost its inherited rows

## Who found it

The tester of the remote's fixes, a model.

## How it showed

`recovered_branch_drops_rows_behind_graft`. A recent clone recovered `main` and then a branch, which kept 257 of 301
rows.

## Cause

The remote reports a parent as present also if it has only a graft for it. The clone concluded that nothing was lost and
saved no `before-recovery` branch.

## Fix

A clone whose log does not reach back to the remote's saves that branch for every branch but `main`. The remote's branch
still lacks the older rows until the user copies them.

## Attempts that failed

None. Refusing would need the reply to tell grafts from commits.

## Cost

A needless local branch if an older clone has already recovered everything.

## Tests

`branch_that_is_recovered_after_a_graft_of_its_source_saves_its_rows` in `crates/client/tests/client/backups.rs`.
