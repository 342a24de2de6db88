# One migration file had two chain hashes across the upgrade from 0.2.0

## Who found it

The independent check of the operator's tools, by a model.

## How it showed

A 0.2.0 clone had applied a file and committed on it. After the upgrade the same file was published, and the clone could not deliver that
commit, not even with `merge aborted-migration-2`.

## Cause

This release stores a file whose meaning depends on the dialect with a `PRAGMA`, which changes its hash. After the abort, the kept branch also
made `migrate --from` prefer the older hash.

## Fix

`merge aborted-migration-N` treats the two dialects of one text as it does a renumbered file, and copies the work if its rows are as their
author saw them. The remote's hash takes precedence over that of a local branch.

## Cost

The clone still runs `migrate abort`, `migrate` and that merge, because the two dialects can give different rows.

## Tests

The script release/release_upgrade_splits_one_migration_file.sh.
