# A value that `resolve --sql` assigned lost to a write of a newer version

## Who found it

The independent check of merges, by a model.

## How it showed

Behind an unrelated migration, `SET priority = 7, views = 7` gave 50 and 57.

## Cause

The statements write at the conflict's version, so a merge rule combined their value with the clone's writes of the newer version. An assignment
of the shown value wrote nothing at all.

## Fix

Both kinds of assignment, and an insert, are refused if a write of a newer version is in effect on that cell, also under a migrated key. An increment still merges.

## Cost

One lookup for each such cell and newer version. The user makes the assignment after the merge.

## Tests

The script merge/sql_assignment_loses_to_earlier_write_of_newer_version.sh, and `assignment_that_a_newer_version_would_override_is_refused`.
