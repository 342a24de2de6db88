# An earlier release replaced a newer backup

## Who found it

A lead from the model testers.

## How it showed

After going back to f550863, its `backup` into the usual directory succeeded, and replaced the backup that had the commits made
since the upgrade.

## Cause

A backup checks only the manifest of its predecessor. That had kept format version 1, although the records that it references had
not.

## Fix

The manifest has version 2, with the same fields. `backup` decodes the previous manifest, so it replaces one of version 1 and
refuses a later one with `unsupported_format`.

## Attempts that failed

None.

## Cost

The `backup` of f550863 compares the manifest's bytes, so its refusal says that the directory holds a backup of another database.
Its `restore` names the format version.

## Tests

`backup_replaces_that_of_an_earlier_release_but_not_that_of_a_later_one` in `crates/server/tests/remote/backup.rs`. There is no
script, because the scripts have only the binary of 0.1.0, which already refused the state file.
