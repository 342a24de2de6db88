# A branch never got a late commit of main after its version was retired

## Who found it

The testers of the operator's tools and of the core, both models, independently.

## How it showed

`migration/branch_pushed_after_retirement_lacks_late_commit`, `migration/merge_of_other_branch_hides_late_commit`,
`migration/pushed_branch_drops_delivered_commit_after_retirement`, `migration/new_branch_drops_own_pushed_commit_after_retirement` and
`migration/pushed_branch_lacks_late_commit_after_release_upgrade`.

A branch started, main accepted a late commit, and the old version was retired without `--force`. A merge then called that acknowledged commit
undeliverable and told the user to write it again. Later merges said "Already up to date" without its rows.

## Cause

A branch cannot evaluate a commit of a retired version, so it can get that commit's effect only by taking main's state, as a pull does. That
happened only if both sides had the same upstream. In every other case a graft replaced the commit, and a graft has its ID, so no later merge
missed it. The remote also created branches at entries before such a commit, with the version already retired.

## Fix

- The remote starts a new branch after the last commit that its source would no longer accept.
- A merge asks whether the remote's default branch has an undeliverable commit, and never grafts one that it has. It first pulls its own remote
  branch, which may have that commit. Otherwise it is refused, with a hint to merge `origin/main` first or to continue on a new branch.

## Attempts that failed

The later start alone left three scripts failing: `push` does not pull, so the local branch still lacked the commit when `merge` ran.

## Cost

A branch that is first pushed after a retirement can have more of main than its author merged. A merge that meets an undeliverable commit
needs the remote, or its last fetched state. Creating a branch reads the later entries once more. None of this was timed.

## Tests

`client/tests/client/retirement/late_commits.rs`.
