# A migrated copy's update lost silently under a merge rule

## Who found it

The model that tested [the concurrent graft](copied-clone-overwrites-unseen-writes.md), which had caused it. One of about 1,500 random histories showed it.

## How it showed

A copy committed an inherited insert, migrated a branch, and lowered a `MAX` cell of that row there. After `main` had synced, `merge` reported nothing, and the cell kept the inserted value.

## Cause

The update is concurrent with the original's equal insert, and loses to it. The check that makes this a conflict read the graft's writes only at the update's schema version.

## Fix

The check also follows the row to its older-version sources. An update conflicts if it loses to the value that its author had, and a source has a write that the left-out commit shares with the repeated one.

## Attempts that failed

None.

## Cost

An update that loses under a merge rule makes one more lookup for each older version of its row, only in a merge with a graft that its author had. It was not timed.

## Tests

migration/migrated_branch_of_copy_loses_update.sh, with a new column and with a rekey.
