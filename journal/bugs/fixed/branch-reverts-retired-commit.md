# A branch accepted a revert that `main` could not merge

## Who found it

A model, while it fixed [another retirement bug](merged-branch-outlives-retirement.md).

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

One request for such a revert. At first a remote that did not answer within 1 s prevented nothing, and a choice in a merge had the same gap. A model found that by reading.
The rows of the old version must be in the store, so a test of an offline clone passed until it had fetched them before. Now a branch other than `main` fails with `unavailable`
after 3 s. `main` needs no answer, because the remote refuses its push.

## Tests

`branch_refuses_a_revert_at_a_version_that_main_has_retired` in `crates/client/tests/client/retirement/late_commits.rs`, the script, and `migration/offline_branch_amends_retired_version`.
