# A branch computed an irreproducible migration

## Who found it

The tester of the operator's tools, a model.

## How it showed

`migration/branch_recomputes_irreproducible_migration`. After `migrate --from-branch origin/main` and a merge, a branch had all of main's commits
but other rows, without a warning.

## Cause

Only migrations from the clone's own upstream were compared with the remote's list of irreproducible ones.

## Fix

`migrate --from-branch` is refused if its source lists one. The hint starts a new branch from that source and merges the old one into it.
A file that `migrate --from` applies is still computed without asking the remote.

## Attempts that failed

None.

## Cost

One more request for a remote source, so the command needs the remote.

## Tests

`a_branch_does_not_compute_an_irreproducible_migration_of_main` in `cli/tests/cli/irreproducible.rs`.
