# A deleted upstream branch gave an error without a hint

## Who found it

A tester, a model, gave the lead.

## How it showed

After `remote delete-branch`, `sync`, `pull`, `push` and `migrate` on that branch failed with `not_found` and no way to continue.

## Cause

No hint existed for that error.

## Fix

The hint names both ways to deliver the commits: a new branch, or a merge into `main`. The branch is not created again by itself, because an
administrator deleted it.

## Attempts that failed

`clone --branch` at first had that hint too, as the tester of the fixes found (`clone_of_unknown_branch_has_hint_for_commits`).

## Cost

None.

## Tests

`hint_delivers_the_commits_of_a_branch_that_the_remote_has_deleted` in crates/client/tests/client/branches.rs, and the script
clone/deleted_upstream_branch_has_no_hint.sh.
`hint_for_a_clone_of_an_unknown_branch_says_how_to_list_the_branches` in crates/client/tests/client/revision_names.rs tests `clone --branch`.
