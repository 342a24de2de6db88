# The hint of `switch origin/main` named a command that is refused

## Who found it

A model tester noted it, and a model reproduced it.

## How it showed

The hint was `switch -c origin/main`, which fails because that is no valid name of a branch.

## Cause

The error for an unknown branch offered to create it, whatever its name.

## Fix

For a name that no branch can have, the hint is `switch -c NAME origin/main`.

## Attempts that failed

None.

## Cost

None.

## Tests

`hint_for_an_unknown_branch_names_only_a_branch_that_can_be_created` in crates/client/tests/client/revision_names.rs, and the script
clone/switch_to_revision_hints_at_refused_name.sh.
