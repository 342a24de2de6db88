# A branch accepted a revert that `main` could not merge

## Who found it

A model, while it fixed [another retirement bug](bug-merged-branch-outlives-retirement.md).

## How it showed

`migration/branch_reverts_commit_of_retired_version`: the branch acknowledged the revert, and its merge into `main` failed with `schema_version`.

## Cause

A revert writes at the version of the reverted commit, and a retirement applies to one branch.

## Fix

A revert at an older version asks the remote whether `main` has retired that version. If so, it changes nothing, and its hint is to make
the change with SQL.

## Attempts that failed

Refusing the retirement while another branch has the version was rejected on paper, because every branch would then block it.

## Cost

One request for such a revert, with a short timeout. If the remote does not answer, the revert is made, and the merge names it as before.

A resolution on a branch can still write to that version (`migration/ours_on_branch_writes_to_retired_version`, an expected failure, found by
a model tester). The merge into `main` then fails once and names the commit. No fix was built for that.

## Tests

`branch_refuses_a_revert_at_a_version_that_main_has_retired` in `crates/client/tests/client/retirement/late_commits.rs`, and the script.
