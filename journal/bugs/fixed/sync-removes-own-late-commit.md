# A sync of an older clone removed its own commit from its rows

## Who found it

The clone report, by a model.

## How it showed

`clone/sync_removes_own_late_commit`: a copy had delivered the commit after an upgrade, and the row was gone until `migrate` and `sync`.

## Cause

A branch without unacknowledged commits was replaced by the mirror. That mirror ends before the upgrade, and so before the acknowledging entry.

## Fix

The branch is replaced only if the mirror reaches that entry. Otherwise its commits are merged.

## Attempts that failed

None.

## Cost

None.

## Tests

`sync/remotes.rs`.
