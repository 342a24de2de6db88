# `--as-of` failed at a commit that follows a cleanup and its migration

## Who found it

The independent check by random command histories, by a model.

## How it showed

`migration/as_of_fails_after_cleanup_and_migration`: the read failed with `constraint`, naming a row that an ancestor of the commit had deleted.

## Cause

The state is built from an earlier entry and the remaining commits. The migration ran on that entry's rows, before those commits were merged.

## Fix

If that fails a constraint, each migration runs on the rows with the commits of the older versions.

## Attempts that failed

None.

## Cost

Only a read that failed before does more work.

## Tests

The script.
