# A backup replaced the last copy of a lost branch

## Who found it

The independent check of clients, by a model.

## How it showed

After the restore of an older backup, the next `backup` into a newer directory succeeded if the restore had lost only a whole branch.

## Cause

The check took a branch that the remote lacks for a deleted one.

## Fix

A restore and a forced recovery mark the last entry of each branch. If the marks of the default branch differ from the backup's, every branch of the backup must still have
its last entry. The same holds if the backup's default branch ends at a mark, because a second restore of one backup then adds none. In any other case, a second restore loses
an entry of the default branch, which is refused already.

## Attempts that failed

A random ID for each restore, in the record of a branch, was built first. It passed the script and failed the test of earlier backups, because that record's version is released.
A new version would have kept earlier nodes from applying a restore during a rolling upgrade. A list of deleted branches would need a format and a bound too.

## Cost

No format changes. A branch that is deleted on purpose also makes the next backup need a new directory, until a backup has a commit of the default branch from after the restore or the recovery.

## Tests

remote/backup_after_restore_drops_lost_branch.sh, which also restores one backup twice.
