# A converted clone took a second remote as its default

## Who found it

The tester of the operator's tools, a model.

## How it showed

`release_upgrade_changes_default_remote`: `sync` of `main` pushed to another database, with exit status 0.

## Cause

Earlier formats do not record which remote was added first. The conversion took the upstream of whichever branch was current.

## Fix

The upstream of `main` counts as the first remote, also if another branch is current. Only a clone without `main` uses its current
branch.

## Attempts that failed

None.

## Cost

A converted clone with several remotes, no `origin` and no upstream of `main` has no default remote until `main` has one.

## Tests

The script, which needs the binary of 0.1.0.
