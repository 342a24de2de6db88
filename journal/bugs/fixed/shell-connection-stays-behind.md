# The shell's connection did not follow `.switch` and `.sync --migrate`

## Who found it

The independent check of daily use, by a model.

## How it showed

The prompt showed the new branch, but statements failed because the connection required the old branch or the old schema version.

## Cause

After a dot command the shell updated only the version, and not after `.sync`.

## Fix

It also sets the branch after `.switch`, and takes the version after `.sync`, also if that fails after it has migrated.

## Attempts that failed

None.

## Cost

One read of the status after `.sync`.

## Tests

`clone/shell_switch_keeps_connection_on_old_branch` and `clone/shell_sync_migrate_keeps_connection_on_old_version`.
