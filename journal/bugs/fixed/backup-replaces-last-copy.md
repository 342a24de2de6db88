# A backup replaced the last copy of acknowledged commits

## Who found it

The tester of the operator's tools, a model.

## How it showed

The scheduled backup after `cluster recover` replaced the one backup that had the lost commits. A backup of a staging copy, which had begun as a restore, replaced that of production.

## Cause

The command compared only the database's ID, which a restore and a forced recovery keep. It did not compare even that again when a failed node made it take a new lease.

## Fix

Before it replaces the manifest, the command loads both databases from the backup's store. Each branch that both have under one ID must contain its former last entry. Every lease is checked for the database's ID.

## Attempts that failed

None. Comparing names would miss the recovery, and would refuse a database that was restored under another name.

## Cost

Loading two database objects, which was not timed. A refused backup leaves its new chunks until the next collection of that directory. A branch that the remote has lost whole looked like a deleted one, until [a later fix](backup-dropped-lost-branch.md).

## Tests

`remote/backup_after_forced_recovery_discards_last_copy` and `remote/backup_of_restored_copy_replaces_backup_of_original`. The check of a repeated lease has no test.
